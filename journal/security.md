# Authentication between processes

## The problem

A data node answers any fragment that reaches its port. Binding to loopback keeps other machines out,
but not other users of the same machine, so a plaintext local cluster leaks its data by default.

## Options

| Option | Assessment |
|---|---|
| Plaintext on loopback, TLS elsewhere | Leaks to local users, and the configuration that most tests run is not the one that is deployed. |
| A shared token on loopback, TLS elsewhere | Two mechanisms for one purpose. |
| Mutual TLS everywhere | Chosen. Raft runs over the same transport, so it is covered with no further code. |

## One certificate for the cluster

A certificate authority with one certificate per process would let a single process be revoked, but every
node is already trusted with the replicated tables and may aggregate any partition of its cell, and
2,000 certificates need issuing whenever a node is added. All processes share one self-signed
certificate and trust only that. The certificate that clients see is a different one, so an operator can
replace it with one from a public authority without letting that authority's other customers join.

The cluster certificate is valid from 1970 for 200 years: a promise must not depend on wall clocks, and an
expired certificate would partition the cluster.

## Implementation

Handshakes use BoringSSL through Netty. A node in a full cell makes about 45 handshakes right after it
starts, when the JDK's elliptic-curve code would still be interpreted; the JDK provider was not
measured. Certificates come from the JDK's `keytool` and not from Bouncy Castle, because Netty loads that
provider in every process once it is on the class path.

`bin/cohash bench --plaintext` measures the cost of TLS; docs/performance.md has the figure.
