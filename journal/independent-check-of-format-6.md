# An independent check of format 6, and of writes on the query tree

A model that wrote neither tested them for 45 minutes on real processes, with the code and the user docs. It read no journal of their authors before the tests.
The drivers were temporary scripts, and are not in the repository. Every cluster had one coordinator, three or four nodes, and only the C1 compiler.

## What ran

| Test | Reference | Amount | Faults |
|---|---|---|---|
| Random transactions on 8 to 11 tables: `COPY`, upserts with unchanged rows, updates, changed parents, cascades, truncations, added and dropped columns, rollbacks and resends. Keys were text, padded, NULL and split. | PostgreSQL 15: row counts, whole tables, filters, joins and pinned versions. A search of all files for erased text after each purge. | 8 runs and about 900 transactions, on up to 400,000 rows. Six ended with a restore. | Killed and wiped nodes. Nodes were paused so that the other replicas answered. |
| The same, after an upgrade with a node that had missed batches | The same | Formats 2, 4 and 5. One node had missed about 60 batches of format 5. | |
| The same, with flipped bits in one node's data files | The same | 8 rounds, on a stopped or a running node | |
| Large writes beside a feed and a reader; once also beside purges and samples | Sums in Python | 400 large writes, 890 batches, 15 purges, 159 intervals | Paused, killed and wiped nodes |
| 20 sessions of large writes that fail, are canceled or commit, with short deadlines and sampling set | The expected SQLSTATE, row count and sums | 591 statements | Paused and killed nodes |

Small data rarely reaches a shrink. So most runs used a build with lower thresholds for runs, deletion sets, block groups, join indexes and replays,
and with a delay of up to 0.9 s before a compaction publishes. Its logs counted over 140 shrinks.

None of these lost, doubled or resurrected a row, or gave a wrong answer.

## What reading found

**A purge left deleted values on disk.** A patch has all rows of its segment, deleted ones too. A batch that wrote one during a purge copied
the deleted values into its own data file. The purge then replaced the patch, but had chosen its files earlier, and another partition kept this one in use.
`patch_copies_purged_value.py` showed it on both replicas. A first version of the script, with a continuous feed of small batches, did not; probably compaction had emptied the files first.

| Option | Cost |
|---|---|
| Write no deleted values in patches | Moved rows and statistics copy erased values too, so it fixes only one case. |
| Repeat the whole purge until nothing is left | It need not end beside a feed. |
| **Empty the partly unused files of the concurrent batches, once** | A copy of those files. After the first pass every version is clean, so later batches are too. |

The second pass skips the purge's own output, in which each batch leaves a few unused bytes. It would otherwise copy all purged data again.

**A write could fail for the memory of its role's other write.** See [changed-fault-tests.md](changed-fault-tests.md#writes-on-the-query-tree).

## Not tested

Failures of coordinators, full disks, data larger than memory, the turns of replicas above a million rows, upgrades from formats 1 and 3, and roles.
