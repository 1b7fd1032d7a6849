# The candidates of a top N

A model did this work. The manual is [docs/answers.md](../docs/answers.md#too-many-groups-for-the-deadline).

## Problem
A first wave, and the [fallback](fallback-answer.md) of a slow merge, kept the few hundred groups with the lowest hashes and ran the rest of the plan on them.
For `ORDER BY revenue DESC LIMIT 5`, that shows the best of a random 1% of the products. Each shown interval was right, so no coverage check saw it.
In `top_n_ranks_group_sample`, the first row had 163 where the leaders had 520,000, under the default deadline and without a fault.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Each holder adds its largest groups to its hash sample | A group then lacks the rows and moments of the holders on which it is small, so it needs a second round anyway. "Largest" serves only descending totals: not ratios, ascending orders or keys. |
| A round in which each unit ranks its own groups, then a round filtered to those | Its results are small whatever the group count, so it may be the best for bursts on many nodes. It scans twice, and needs the plan above the grouping inside a unit, without its HAVING. |
| Bound all groups of the first wave | About 8 µs a group and pass, so 0.4 s for the 55,000 groups of one small partition |
| **Merge all groups, and let the point estimates select those that are bounded** | Chosen. `HeldSelectionBounder` already did this for millions of held groups, with the error rate adjusted for the true group count. It now also runs on the coordinator's rows, with the small hash sample as its ordinary groups. |

`GroupRanking` finds a limit of a sort, a rank, or a final sort by an estimate. If another aggregate or window lies between, all groups are bounded.
The last wave has no fallback for a held ranking, since its own merge is that computation; the first wave's answer stands.

## Cost
The nodes no longer filter a ranked grouping, so its first wave sends every group. If the merge has not ended at nine tenths of the remaining time,
the answer is only the label. [The earlier decision](fallback-answer.md) called that a refusal that looks like an answer. It keeps P3, and it misleads less than a wrong leader.

Bursts of top-5 queries over 100,000 products and 4 million rows in 64 partitions, with two nodes and a coordinator on three shared cores. Each cell is one series of 10, 30, 30, 60 and 60 queries.

| Grouping by | be76e4d8 | After |
|---|---|---|
| The integer key | 16 with the leaders, 174 without | 190 with the leaders |
| A text column of the products | 2 with, 169 without, 19 refused | 157 with, 5 with only the label, 28 refused |

Both builds' refusals are in the first three bursts of the text query, when its code was cold. The cost on many nodes is not measured.

Two tests had required the old behavior of a top N: that the nodes send under 1,000 rows, and that a fallback merges no range.
Those cases are now in `RankedGroupsTest`, which requires the leaders and checks the intervals on every path.
