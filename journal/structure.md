# Packages, and code that was written twice

## The problem

`storage`, `load` and `engine.expression` were flat packages of 59, 49 and 56 classes. Dispatch policy was in four packages of three
modules, and its simulations made `coordinator` depend on `node`. The packages of `common`, `engine`, `metadata` and `sql` had cycles.

## Splitting

Each split follows the class graph, and `ArchitectureTest` forbids any package cycle. The cost is visibility: Java has nothing
between a package and the world, so the first split, of `storage` and `load`, made 312 declarations public. They were computed from javac's
symbol references: a declaration is public only if another package uses it, or a public signature or override needs it.

| Cycle | Cause | Removed by |
|---|---|---|
| `sql`, `metadata` | The root package had both the facade and the value types that the subpackages use | Moving the value types down |
| `engine.expression` | Every node calls the factory that creates every node | A three-method `NodeFactory` interface below the nodes |
| `common.vector`, `catalog` | Hash ranges used the partition hash | `RowHash` |
| `common.expression`, `plan` | A subquery is an expression that has a plan | One package, with the analyses moved out to `common.analysis` |

An interface between subqueries and plans would have kept two packages. It was rejected unbuilt: `WireCodec` needs sealed hierarchies, a sealed type
cannot have subtypes in another package outside a named module, and every use would have needed a cast.

## Duplicates

| Copies | Result |
|---|---|
| Three text interners: engine, storage, packed vectors | One. They differed only in memory accounting, which is now a parameter. |
| Four matchers of `x op constant`, two roundings of the bound, two mirror tables | `ConstantComparison` and `LongRange` |
| Two answer checkers | `verify` uses `AnswerCheck`, which gained the general rules that only `verify` had. `QueryChecker` keeps those that need the request. |
| Two fault injectors | Kept, with their reading of the placement shared. One holds a steady share of slow and failed nodes, also on remote machines; the other runs destructive scenarios one at a time. Both act through `LocalCluster`. |
| Three integer packers | Kept; see below. |

I expected the load spool to use the bit packer of query results at no cost. It packs whole bytes while it gathers rows; the other copies
the rows, looks for runs and then packs bits. Thread CPU time to parse, route and encode a million rows of six integer, numeric and date columns,
without a primary key, in nanoseconds a row. Each figure is the median of 30 batches; the two packers alternated in one JVM, on a busy machine:

| Partitions | The spool's packer | The bit packer | Cost |
|---|---|---|---|
| 64 | 624, 623, 680 | 741, 719, 813 | 15 to 20% |
| 2,000 | 705, 577, 739 | 788, 880, 831 | 12 to 53% |

That would have deleted about 60 lines. The experiment was two calls of `PackedVectors` in `ColumnPacker`, and was not committed. The third packer is the stored format,
which needs random access and must not change.
