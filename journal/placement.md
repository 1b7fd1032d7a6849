# Placement: pairs, not scattered replicas

## The problem

With 1% of 2,000 nodes down, some partition often has no live replica, and then every query is approximate and loads that check
keys wait. The expected number of such partitions is the same for any placement. What placement decides is whether they come rarely and in
bulk, or often and one at a time.

## Options

- **Paired:** nodes form fixed pairs that hold the same partitions (copysets).
- **Scattered:** each partition takes two random nodes of its cell.
- **Triples:** copysets with a replication factor of 3, for reference.

Scattered placement and the comparison are in commit `e478570` (`ScatteredPlacementComparison`). Each figure is from 20,000 random
draws over 4,000 partitions. They count dead replicas; they are not timings.

Share of draws in which some partition has no healthy replica:

| Nodes down | Slow replicas | Paired | Scattered | Triples |
|---|---|---|---|---|
| 2 of 16 | none | 6.7% | 100% | 0% |
| 2 of 200 | none | 0.5% | 12.8% | 0% |
| 2 of 200 | 0.2% | 16.6% | 26.5% | 0.1% |
| 20 of 2,000 | none | 9.0% | 31.4% | 0.0% |
| 20 of 2,000 | 0.2% | 23.7% | 41.6% | 0.4% |
| 100 of 2,000 | none | 92.2% | 100% | 8.2% |

Load of the busiest survivor, relative to normal, and the partitions missing when any is:

| Nodes down | Paired | Scattered | Triples | Missing, paired | Missing, scattered |
|---|---|---|---|---|---|
| 2 of 16 | 1.93 | 1.16 | 1.67 | 500 | 33 |
| 2 of 200 | 1.99 | 1.11 | 1.52 | 40 | 1.6 |
| 20 of 2,000 | 2.00 | 1.52 | 1.77 | 4.2 | 1.2 |

## Choice

Pairs. At 2,000 nodes they leave loads blocked 9% of the time instead of 31%, and make 76% of peak queries answerable exactly instead of
58%. A partition that is missing because of pairing is still a random one, since partitions are hashes, so the intervals are unaffected.
The same ratio applies to destroyed disks.

The cost is that a survivor does twice the work. With full-size partitions that can turn an exact answer into a late one; scattering would only lower it to 1.5 times at 2,000 nodes,
because a node has just four replicas to spread. The advantage of scattering is large only in small clusters with many small partitions, where
the work is small. Rebuilding also reads from a single partner.

Either way, one survivor of 16 nodes holds 12.5% of the partitions, well above the 1% that a query needs.

Triples beat both by two orders of magnitude, for half as much disk again. They are the remedy if the peak scenario's approximate share matters.

## Details

[zones.md](zones.md) covers zones, racks and the order of replicas.

- Pairs take their nodes from the two hosts with most nodes left. A leftover node joins a pair, and the three rotate. If one host
  has most of the nodes, distinct hosts win over equal loads.
- Among equal hosts, the first version paired those with consecutive node ids, which are the likeliest to share a rack: ten consecutive hosts of 200 held
  both copies of 200 partitions. Host i now pairs with host i + 100. All ten nodes of a host still pair with one other host, so ten random hosts include a pair in 21% of
  draws; pairing each node with another host would make that 90%, for a tenth of the partitions each time.
- Two underloaded nodes take whole partitions together, so nodes that are added at the same time become a pair.
- A rebuilt node's replicas are scattered over its cell. When it returns, the partitions whose nodes share fewest others move first,
  which restores the pair. **A wrong guess** was that this restores it exactly: 40 nodes went from 20 distinct replica sets to 32, because the
  survivor also takes a few replicas while the loads are levelled. Over 99% of the partitions are back on their original pairs, so it was left.
- The first balancer searched a node's partitions again for every move. Its tests of growing from 2 nodes took 5 s, all of it work that would run on
  the event loop. Listing candidates once per step brought them under 1 s. A step with nothing to do takes 4 to 6 ms at 16 or 2,000 nodes.
- Loads are balanced by replica count, not by bytes: partitions are hashes and so of similar size.
