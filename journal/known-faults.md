# The known faults of `bd0cb08`, and their tests

A review of the release found 14 ways to lose data or get a wrong answer, and 24 statements that differed from PostgreSQL. A test
that was written with its fix proves little until it has been seen to fail. So a model that wrote none of the fixes copied each test into
a checkout of `bd0cb08`, ran it there, and read the failure to see that it was the fault's and not an accident of the copy.

That reading mattered. All 38 cases of `TransactionTest` first failed on `ON DELETE CASCADE` in their schema, and two console tests
on an element that the old page lacks. It also found one gap: nothing tested that logins pass through the throttle.

## Lost data and wrong answers

| | Fault | Test | Change needed to run it | On `bd0cb08` |
|---|---|---|---|---|
| A1 | A batch commits after its holders' disks were replaced | `PausedCommitTest` | One argument removed | The batch commits, and replication never completes |
| A1 | Earlier batches are lost with a later one | `LostPartitionTest.keeps*` | | 1 row instead of 1,100; no recovery in 2 minutes |
| A2 | A page is damaged after its first use | `LateDamageTest` | Without the hooks for change times, eviction and direct reads | 4 of 5 fail: the read succeeds, and compaction keeps the replica |
| A3 | A failed `fsync` is retried | `DiskFailureTest.rewritesADataFileWhoseSyncFailed` | | The file is trusted |
| A4 | A torn Raft entry | `RaftPowerLossTest.startsWithoutAPartlyWrittenEntry` | | None of the 4 cases starts |
| A5 | A received snapshot is not durable | `RestoredFollowerTest.receivedSnapshotIsDurableBeforeItReplacesTheOldState` | Imports | Syncs only the vote and the digest before the renames, and nothing after them |
| A5 | Its installation is not completed after a crash | `RaftPowerLossTest.startsFromAReceivedSnapshotWhoseInstallationWasLost` | Without the call that keeps the snapshot | Starts with 0 of 40 tables |
| A6 | A statement misses its transaction's writes | `TransactionTest.readsTheRowsThatItsTransactionWrote` | Without `ON DELETE CASCADE` | The old rows |
| A7 | A row cannot move, and deletes cascade silently | `CorrectionTest.movesARowToAnotherParentWithItsDescendants`, `TransactionTest.cascadesOnlyWhereATableDeclaresIt` | The same | The move is refused; the delete succeeds |
| A8 | An export is partial, and does not load back | `ExportTest.refusesToExportPartOfATable`, `exportsAWholeTableThatLoadsBack` | | No error; 9 fields instead of 3 |
| A9 | A BI tool drops the label | `ExportTest.givesABiToolNoEstimateThatItDidNotAskFor` | | The session is in `best_effort` mode |
| A10 | Lifetimes of portals and statements | `MessageSequenceTest.repliesAsPostgresDid` | | 12 of 14 sequences differ |
| A11 | Binary infinities | `PgServerTest.refusesBinaryInfinitiesAndTimesOutOfRange` | Copied into the old class | Accepted |
| A11 | CSV quotes; a bare carriage return | `CopyParserTest.readsQuotesAnywhereInAField`, `refusesALineBreakThatWouldSplitARow` | Do not compile; the inputs were sent by `COPY` | The quotes are stored; 2 lines become 3 rows |
| A11 | The count of `DO NOTHING` | `TransactionTest.countsOnlyTheRowsThatDoNothingInserts` | Without `ON DELETE CASCADE` | 5 instead of 2 |
| A12 | A possibly missing row is charted like zero | `WebConsoleTest.chartsAPossiblyMissingRowInWordsAndNotAsZero` | | The chart does not mark the rows |
| A12 | A skewed interval is shown with ± | `IntervalFormatTest` | Its case was added to the old class | `40,000 ± 110,000` |
| A13 | A double click; a password in the history | `WebConsoleTest.runsAStatementOnceForADoubleClick`, `storesNoPasswordAndLosesNoDraft` | | A second run; the password is stored |
| A13 | The cluster page stays green | `WebConsoleTest.reportsACoordinatorThatStopsResponding` | Needs a new element; its steps were run without it | Unchanged after 30 s without a response |
| A14 | A password that needs SASLprep | `RoleTest.preparesPasswordsAsClientsDo` | | None of 3 logs in |
| A14 | Wrong passwords are not delayed | `RoleTest.delaysLoginsAfterFiveWrongPasswords` (added) | | 10 attempts in under a second |

A5 first had only its second test, which builds the files that a power loss would leave and calls the fix itself: it still passes when the
state machine stops calling it. The first test fails then. It has a real follower receive a snapshot, and reads the order of its syncs, link and renames from the JDK's flight recorder.

`CommitFaultSimulationTest` also covers A1, but needs new internals and was not run on the old commit;
[commit-copies.md](commit-copies.md) says why the earlier simulations missed that fault.

## Statements

Each is a record of `sql/edge_values.test`, under the comment below. The file was run unchanged by the old `SqlLogicTest`, and all 24 fail.

| Case | Comment in the file | On `bd0cb08` |
|---|---|---|
| internal-1-nested-aggregate-in-subquery | An aggregate of an outer query cannot be nested in another. | `XX000` |
| internal-2-constant-comparison-recursion | A date past the last timestamp compares with a timestamp. | `54000` |
| known-1a-correlated-negative-zero | A correlated subquery tells -0 from 0. | Other rows |
| known-2a-percentile-desc-integer-limit | A descending percentile accepts the least integer. | `22003` |
| known-2b-range-frame-bigint-limit | The bound of a RANGE frame may lie outside bigint. | `22003` |
| known-3-datestyle-iso-resets-order | A DateStyle without a field order keeps the current one. | `22007` |
| known-4-spread-rounds-floats | Spreads use all digits of floating-point values. | Other rows |
| wrong-01a-group-key-takes-equal-interval | A group key is a value of its own group. | Other rows |
| wrong-01b-union-takes-equal-interval | UNION keeps 30 days apart from 1 month in another row. | Other rows |
| wrong-01d-correlated-interval | A correlated subquery tells 1 month from 30 days. | Other rows |
| wrong-02a-sorted-subquery-limit-window | The order of a subquery reaches LIMIT through a window. | Other rows |
| wrong-02b-sorted-subquery-limit-scalar | The order of a subquery reaches LIMIT through a scalar subquery. | Other rows |
| wrong-03-percentile-desc-nan | NaN comes first in a descending percentile. | Other rows |
| wrong-04-regex-mixed-greediness | The first quantifier decides whether the whole match is the longest or the shortest. | Other rows |
| wrong-05a-range-frame-real | The bound of a RANGE frame on real is computed in double precision. | Other rows |
| wrong-06-rollup-of-second-alias | Two output names for one column are two grouping keys. | Other rows |
| wrong-07-char-type-resolution | The first kind of string decides the common type. | Other rows |
| wrong-08-msk-history | MSK was UTC+4 from 2011 to 2014. | Other rows |
| wrong-09a-to-char-dates | An escaped quote, and Y,YYY before the year 1000. | Other rows |
| wrong-09b-to-char-numbers | to_char drops the digits beyond the precision of a float, and a point without digits. | Other rows |
| wrong-10a-sqrt-last-digit | sqrt rounds its last digit correctly. | Other rows |
| wrong-10b-small-functions | A NULL third argument of array_to_string; power(-1, NaN); a very negative scale. | Other rows |
| wrong-11-to-date-short-input | to_date rejects a truncated value. | No error |
| wrong-12-ordered-float-sum | ORDER BY decides the rounding of a floating-point sum. | Other rows |
