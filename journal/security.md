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

## Servers started by hand

"Everywhere" had an exception at first: `cohash node` and `cohash coordinator` on loopback spoke plaintext unless
they were given `--credentials`, so any local user could read rows or append to the Raft log.

| Option | Assessment |
|---|---|
| Make `--credentials` mandatory | Safe, but breaks every loopback command that worked. |
| A key beside the data directory | Processes whose directories have different parents get different keys, and the parent may be `/tmp`, where another user can create the key first. |
| Unix domain sockets with peer credentials | A second transport and a second address syntax. |
| **One key per operating system user, in the home directory** | Chosen. Commands keep working, and the boundary is the one that protects the data directories. |

Processes that start together create the key under a file lock. `bench --plaintext`, which measured the cost of TLS
([performance-of-0.1.0.md](performance-of-0.1.0.md)), depended on the exception and was removed with it.

## Malformed frames

Only a holder of the cluster key can send a frame, so the threat is a defect or a version mismatch. But a node exits on
an `OutOfMemoryError`, and one bad length sent to a cell could end 40 processes. `MalformedFrameTest` decodes 40,000
mutated payloads, of which none may allocate 16 MiB, and sends 400 mutated streams to a live transport. No allocation
exceeded the bound. It found one fault: a bulk connection stayed open after a frame that it could not decode, so the
sender waited for its timeout.

## The memory of idle connections

A coordinator accepts 2,000 sessions, each with a platform thread, and connection pools keep them open. Measured on one
AMD EPYC core, over loopback without TLS, in two runs: psycopg2 opened the connections, `jcmd PID GC.class_histogram` gave the
live heap, and `/proc/PID/status` the resident size.

| Connections | Live heap, MiB | Resident, MiB |
|---|---:|---:|
| None | 15.8 | 309, 323 |
| 1,000 idle | 39.0 | 437, 445 |
| After one query on each | 39.6 | 469, 478 |

That is 24 KiB of heap and about 160 KiB in all for each, so threads need no replacement. The risk was elsewhere: a
connection kept its output buffer at the size of its largest row. After 200 of them had each read one row of 1 MB, the live
heap was 237 MiB. The buffer is now released after a large row or `COPY`, and the heap stays at 39.6 MiB.
