# TPC-DS

## Method

The data is scale factor 1 from `io.trino.tpcds:tpcds:1.4`. The queries are the 99 templates in `net.hydromatic:tpcds:0.4`, which have 103 statements. Their parameters were drawn once,
partly from the frequent values of the data, so they are not the qualification parameters, and this is no TPC result. None of these files is in the repository.
Scale factor 10 did not fit on the available disk. Trino was not timed.

Sales, returns and inventory are distributed by item, and customers and addresses by their keys. The other tables are replicated. Four nodes and a coordinator had 1 GiB heaps
and 16 partitions, on 4 cores of a shared machine. Each statement ran in exact mode, and its rows were compared with those of DuckDB 1.5.1, to nine digits, in any order among ties.

`N days` became `N`, and seven statements needed an edit:

| Queries | Edit |
|---|---|
| 36, 70, 86 | An output name inside an `ORDER BY` expression was replaced by its definition. PostgreSQL needs that too. |
| 11, 30 | A column name of the template does not exist. |
| 77, 90 | DuckDB rejects the aliases `returns` and `at`. |

## Results

| Run | Equal to DuckDB | Planned with exchanges | Seconds (DuckDB) |
|---|---|--:|---|
| Default thresholds | 103 of 103 | 2 | 48 (12), of which queries 4 and 11 took 24 |
| `cohash.minShuffleRows=2000`, which imitates 200 times the data for the choice of exchanges | 102; query 4 missed its deadline of 40 s | 35 | |

Eight of the results have no rows with these parameters.

Query 64 first failed with 54000. The join order preferred a replicated table that any condition connects to a partitioned one with keys, so each sale was paired with
1.9 million demographics by `<>`. A replicated table now waits for a relation that can look it up, and the query takes 2 s.

## Remaining work, in order

1. Queries 4 and 11 take 17 and 7 s, against DuckDB's 0.5 and 0.3. Each reference to their `UNION ALL` of groupings selects one branch by a constant column. The barrier of `RepeatedSubplans`
   keeps that filter from removing the other branches, so query 4 plans 18 groupings for 6. Only three run, but the coordinator encodes the broadcast of each to compare them, and finishes each.
2. Run scale factor 10, and Trino on the same cores.
