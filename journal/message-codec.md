# Messages between two builds

## Problem

A rolling upgrade runs two builds side by side. Every `WireCodec` value began with a fingerprint of its schema, so one
added error code made every `Report` undecodable. The replacement must also be cheap: a node's whole fixed cost should fall to 2 ms per query.

## Options

1. **Protobuf 4.32.1**, with `protoc`'s classes and generated code that converts to and from the records. Commit 5f35d403 has it, in `bench/protobuf`. It ran only in the benchmark.
2. **`WireCodec` with a mask of the components that are present**, and hashed names for constants and subtypes. Chosen; docs/internals/messages.md has the rules.

The inputs are all values of these types that `cohash bench` encoded on 6 nodes with 12 partitions: the warm-up, 74 measured queries and the loads.
Times are microseconds of thread CPU time per value, the median of five alternating rounds, with the worst decoding round in parentheses. Other work saturated the machine.
C1 matters, because nodes that share cores run the codec in C1 code.

| Type | Codec | Bytes | C1 encode | C1 decode | C2 encode | C2 decode |
|---|---|---:|---:|---:|---:|---:|
| `Poll` | Fingerprint | 2,287 | 4.61 | 1.86 (2.35) | 1.09 | 0.57 (0.68) |
| | Mask | 2,282 | 4.83 | 2.13 (2.49) | 1.40 | 0.63 (0.65) |
| | Protobuf | 2,312 | 2.29 | 2.47 (3.33) | 0.58 | 0.80 (0.85) |
| `Report` | Fingerprint | 5,067 | 3.28 | 1.43 (2.07) | 1.45 | 0.62 (0.90) |
| | Mask | 5,062 | 2.93 | 1.23 (1.82) | 1.20 | 0.64 (0.82) |
| | Protobuf | 5,078 | 1.53 | 2.12 (2.52) | 0.96 | 1.33 (1.65) |
| `OptimizedFragment` | Fingerprint | 4,520 | 9.90 | 5.37 (6.55) | 5.21 | 2.44 (2.68) |
| | Mask | 4,531 | 10.90 | 5.11 (5.64) | 5.06 | 2.40 (2.62) |
| | Protobuf | 4,602 | 5.53 | 6.78 (7.48) | 2.52 | 3.69 (3.94) |
| `PlanNode` | Fingerprint | 973 | 41.62 | 15.81 (19.04) | 23.05 | 7.13 (7.48) |
| | Mask | 1,289 | 54.37 | 20.61 (29.30) | 23.59 | 7.87 (8.24) |
| | Protobuf | 2,056 | 63.39 | 51.97 (57.64) | 29.03 | 26.57 (33.54) |
| `NodeReport` | Fingerprint | 43 | 1.08 | 0.63 (0.68) | 0.29 | 0.21 (0.22) |
| | Mask | 37 | 1.11 | 0.45 (0.71) | 0.27 | 0.19 (0.20) |
| | Protobuf | 41 | 0.49 | 0.60 (0.68) | 0.17 | 0.22 (0.23) |
| `NodeAssignment` | Fingerprint | 268 | 7.34 | 5.21 (5.56) | 2.56 | 2.07 (2.15) |
| | Mask | 258 | 7.97 | 5.56 (6.07) | 2.78 | 1.91 (1.96) |
| | Protobuf | 314 | 7.60 | 5.49 (6.64) | 2.11 | 2.09 (2.98) |

A leaf decodes a poll, a fragment and a plan, and encodes a report. In C1 code these add up to 26 µs before, 31 µs now and 63 µs with Protobuf,
so either fits into 2 ms. Protobuf encodes small messages twice as fast. It loses on plans, in which it repeats each variable and type.
Messages that grow with the partition count were not measured at 4,000 partitions.

## Why not Protobuf

Speed did not decide. Protobuf skips every unknown field, so a node would ignore a filter added to a scan, and the answer would be wrong and labelled exact.
Refusing instead needs a check of the unknown fields of every nested message, and a convention for those that may be skipped. That is as much code as
the mask, in addition to a second schema or a generator for about 160 records.

## Details

- **Refusal is the default.** A forgotten `@Ignorable` costs availability during an upgrade. With the opposite default, a forgotten annotation would cost a wrong answer.
- **An ignorable component is a separate value.** If it shared the table of interned records, skipping it would shift all later indexes, and a plan would silently refer to other variables.
- **Names, not ordinals.** They make plans a third larger. But `SqlState` grows in the middle, and `getPermittedSubclasses` specifies no order.
- **No exchange of schemas per connection**, as in Avro. A fragment is encoded once and forwarded as bytes through nodes of any build.
- **A failed measurement.** The first run of the benchmark used the build that captures messages, and so wrote a file for every value that it encoded.

## What a rolling upgrade still needs

- A sender does not know its peers' builds. A query that uses a new plan node fails until every node has it, so the planner should hold additions back until the upgrade is finalized.
- A dropped poll or report looks like a lost one, so its sender learns nothing before a timeout.
- `Cbor` skips unknown properties. A new field of a log command therefore needs a new storage format version, written only after finalization.
- The tests use mock peers. Two real builds have not run side by side.
