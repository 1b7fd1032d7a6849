# Waves and exchanges on many machines

## Questions

One machine holds 16 nodes with 250 partitions each, or 200 nodes that share 32 cores. Neither shows these:

1. With 2,000 nodes of two partitions, a first wave touches few nodes, and a last wave all of them. Are the peak scenario, the surge and the burst
   answered on time there, and what saturates first: the nodes, the aggregators or the coordinators?
2. An exchange's messages grow with the node count. Is the join to 5 million competitor prices exact within the deadline on 2,000 nodes?
3. Do waves raise the useful share on the full-depth slice, where each node needs 8 vCPUs and 32 GiB of its own?
