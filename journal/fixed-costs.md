# The fixed cost of a query

## Problem

Every query visits every node. With 20 partitions of 1,000 lines, a node spent 5.8 ms per query, of which the rows
explain about a quarter. The coordinator spent about 10 ms on any query, twice DuckDB's whole time for
`daily_orders`, and 170 to 215 ms on a result of 100,000 rows.

The node figures below come from 12 nodes on 4 cores, with 240 partitions and the 20,000 products of the 200-node
scenario, after 430 queries. Other work saturated the machine, which inflates CPU times by up to a half and by
varying amounts. Profiles are async-profiler's.

| Share of a node's CPU | Before | After the first two changes |
|---|---:|---:|
| Decoding the fragment | 17% | 4% |
| The engine's rewrites of it | 6% | 0 |
| Compiling operators, with dimension lookups | 14% | 20% |
| Executing | 25% | 32% |
| Event loop: TLS, sockets, message codec, scheduling | 27% | 31% |
| GC | 3% | 3% |

## Changes on the nodes

| Change | Gain per node and query |
|---|---|
| A positional codec instead of Jackson's CBOR, and rewrites once on the coordinator | 5.8 to 4.2 ms. By the profiles, three quarters is the codec. |
| A young generation that grows ([node-jvm.md](node-jvm.md)) | 0.1 ms; 0.4 ms with 500,000 lines |
| No streams in `getOutputs`, cheaper pipeline matching, one buffer per small frame | About 2%, within the noise between nodes |
| C2 for row loops only | None; 4 ms with 500,000 lines |

**Why not a library.** Jackson resolves every property by name and builds records through method handles, which C1
does not inline. Protobuf or FlatBuffers would need a second schema for about 40 plan types and 40 messages, and code
to convert to and from it. Kryo and Fory were not tried. `WireCodec` derives positional codecs from the records
themselves. It writes each variable and type once, so that decoded plans also compare by identity. A leaf decodes
only the plan that it runs, not the merge plan.

Each value at first started with a fingerprint of its schema, which [message-codec.md](message-codec.md) replaces. Stored data stays in CBOR.

The codec still calls constructors by reflection. Generating classes could save at most its 4%.

## Changes on the coordinator

| Change | Gain |
|---|---|
| Rows formatted from the vectors. A value that repeats the one above it (labels) or another column (exact bounds) is copied. | 100,000 rows: 160 to 45 ms, with the merge |
| A JDBC query was bound for its description and again for its execution | 1.6% of the profile of the mix; about 1 ms on a young process |
| The linearizable read sent a TLS request to its own process | About 7% of the profile of `daily_orders` |
| Transparent huge pages | 8.8 to 7.7 ms |
| Not adopted: C1 only, or lower compilation thresholds | 9.2 and 9.0 against 9.1 ms |

A wrong guess was that the Raft read or the planner would dominate. They were 9% and 6%. In `daily_orders` nothing exceeds
a tenth: parsing 7%, binding 9%, estimation's set-up and the final plan 13%, dispatch and its messages 25%, the query log 5%.

## Capacity against `baseline`

`bench capacity` on 200 nodes and 32 otherwise idle vCPUs, each pair of runs in turn on one machine. The steps lasted 10 or
12 s. The first pair is older: it has every change above except C2 for row loops.

| Lines | Build | Rates tried, queries/s (failures in italics) | CPU per query, s |
|---|---|---|---|
| 4 million | `baseline` | 14.2, *21.3*, *19.1*, 19.1 | 1.27 to 1.67 |
| 4 million | f712d65 | 27.0, *36.5*, *31.8*, *32.7* | 0.87 to 1.01 |
| 4 million | `baseline` | 14.1, *21.7*, *20.3* | 1.53 to 1.66 |
| 4 million | 8602c6a | 19.5, *28.6*, 25.9 | 1.12 to 1.20 |
| 24 million | `baseline` | *7.7*, *6.5*, 6.6 | 2.25 to 3.33 |
| 24 million | 8602c6a | *11.8*, 11.9, 13.2 | 1.78 to 1.99 |

The ratio is 1.4 to 2.0, not 3. Both builds fail when the machine is full, so capacity is 32 vCPUs over the CPU per
query. Three times `baseline` at 4 million lines leaves 0.55 s, or 2.8 ms a node: what `daily_orders` costs without
reading a row. Three alternations of each size, and a larger size, did not fit the machine time.

The later build costs a fifth more at 4 million lines than the earlier one. The likely cause is C2 for row loops,
which compiles throughout these first 1,300 queries and gains nothing at 20,000 lines a node; other changes landed between
the two, and it was not isolated here. It stays because nodes with more data gain a quarter. Both builds were still getting
faster during the 24-million run, where a lower rate failed before a higher one passed.

With 500 nodes the peak scenario was 95.5% useful at 3.1 s per query, or 6.1 ms a node with loads and restarts. Its late and
refused queries were not diagnosed. Batches took up to 6 s, and saturation during them is the first thing to check.

## What limits it now

The profile is flat: on a node, no method of the project exceeds 3%, and the largest frames are the stubs of
interface calls. A query runs thousands of methods once each, so its cost follows the amount of code and metadata
that it touches, not the work. The evidence:

- `daily_orders` reads almost nothing, and costs a node 2.5 to 3 ms of the mix's 4.2.
- Full C2 on every method gives only 4.0 against 5.1 ms.
- After 10,000 executions of `daily_orders`, with compilation finished, the coordinator still took 4.6 ms.
- Huge pages, which only shorten address translation, gain 6% on nodes and 12% on the coordinator.

The machines expose no hardware counters, so cache misses are an inference. Six JVMs share each core, and none can share
compiled code with another. Sending queries in bursts of 3, 6 or 12, so that a node would run several with warm
caches, gained nothing (4.0 to 4.3 ms).

Options that were not built:

| Option | Why not |
|---|---|
| Run small chunks on the event loop | Saves two thread switches, about 6%. A chunk that faults on a slow disk would then stop heartbeats. |
| Pair nodes as mirrors, so that a query asks half of them | Halves the fixed cost per query. A node's failure would then double one peer's load instead of adding 2.5% to 39, and rebuilds would have one source. |
| A plan cache keyed by the query's shape | Literals choose plans (ranges, NULL tests, split keys), and analysts' queries rarely repeat. It would mostly help a benchmark. |
| An ahead-of-time compiled node, whose code all processes share | Needs a second toolchain, and helps only where nodes share a machine. |

A production node has hundreds of millions of lines and a machine of its own, so its fixed cost is about 0.1% of an
unpruned query. That is why these were not worth their price.

## Planning and the deadline

A join of 180 tables was planned for 3.1 s, whatever the deadline, and could not be canceled. Join ordering is cubic in
the table count. A limit on the count would refuse queries that a longer deadline can afford, so the planner
checks the deadline instead: between rules, and wherever a rule looks up a plan's properties or creates a variable.
Parsing and binding are not interrupted. Under a deadline of 200 ms, that join is now refused after 211 to 323 ms.
