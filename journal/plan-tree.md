# One plan tree, one engine, and moments as ordinary aggregates

## The problem

An approximate answer needs more from the nodes than partial sums. The score interval uses, per group
and aggregate, the sum of squares of per-partition totals, their cross products with the partition
size and with each other, and their extremes. These must merge at three levels (node, cell,
coordinator), for any aggregate list, with exactly the deduplication that the sums get.

## Options

| Option | Assessment |
|---|---|
| A moments accumulator inside the aggregation operator, with its own wire format and merge code | The starting design. Needs a second hash aggregation for merging, and every change of estimator touches the engine, the wire format and the aggregator. |
| Send per-partition results to the coordinator | Simplest, and allows any estimator, but the bytes grow with partitions times groups: 4,000 x 100,000 in the worst case. |
| Replicate estimates (bootstrap or random groups) through the whole plan | Handles any plan shape, but multiplies the final plan by the replicate count, and resampling cannot see a contribution that no included partition has, which is the rare-group failure the estimator study found. |
| Express the moments as relational operators | Chosen. |

Only the last was built; the others were rejected on the arguments above, not on measurements.

## The choice

`ForEachPartition` runs a subplan once per partition. An ordinary `Aggregate` above it computes
`sum(y)`, `sum(y * y)`, `max(y)` and so on, and the merge plan is one more `Aggregate`. The
consequences:

- Dispatch moves opaque batches with partition sets. It was written and simulated before the
  estimator existed.
- The estimator is a plan rewrite. Changing the interval changes no message and no operator.
- The moments cost a second hash aggregation per node on every query, including those that end exact.
  `answer_mode = exact` omits them. The engine journal has the measured cost.

Columns are variables with query-wide ids instead of positions, so that a rule can move or drop an
operator without renumbering the expressions above it.

## Serialization: records in CBOR instead of protobuf

The plan tree has 15 node types and is rewritten by three modules with pattern matching over sealed
records. Protobuf would have needed a schema and a mapping in each direction for each of them, and for
every protocol message. Jackson reads the records directly, instantiates only the permitted subtypes of
a sealed interface, and evolves by field name. Bulk rows bypass it (`BatchCodec`).

The price is class loading: the first round trip of a small fragment took 0.6 s in a new JVM, which is
one reason that processes warm up before they serve queries. A first attempt that hid all getters
from Jackson also hid the record accessors and silently wrote empty objects; the round-trip test caught
it, and `INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY` is the setting that was meant.
