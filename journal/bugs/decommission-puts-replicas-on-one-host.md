# A decommission put both replicas of a partition on one host

- **Found by** a model, testing independently.
- **Symptom.** With two hosts of three nodes, removing two nodes of one left 1,250 of 4,000 partitions on a single host, for good.
- **Cause.** `Rebalancer` preferred another host only among the nodes with spare capacity for moves, and no step separated replicas later.
- **Fix.** A repair waits for a node on another host that is busy, or has been down for under a minute. Replicas that share a host are separated once their cell has a node on another.
- **Tests.** `PlacementTest`, and the script `decommission_puts_replicas_on_one_host.py`.
- **Cost.** Such a repair runs at the speed of the nodes on other hosts, and their load may exceed the mean.
