# The CPU cost of large groupings

The protocol is in [range-merge.md](range-merge.md). A model did this work. All figures are from one machine with 32 vCPUs, 2 MiB of L2 cache
per core and a load average of 100 to 250 from other work, so they are CPU times and are good to about 15%. Nothing was measured on the cell.

## Problem

On the cell, revenue by product and store (40 million groups) took 16 s. On 4 nodes with 32 million lines and 8.5 million groups, the nodes
needed 300 to 340 ns a line: 40% to merge ranges, 27% to aggregate each unit, and 18% to split and pack.
