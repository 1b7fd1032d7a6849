# The documented recovery from two wiped hosts of three left no quorum

- **Found by** a model, testing independently. [The fix for wiped witnesses](wiped-witnesses-confirm-restored-log.md) caused it.
- **Symptom.** Three hosts each have a coordinator and a node, with three replicas, and two start with empty directories. Adding two nodes and decommissioning the empty ones changed nothing: answers stayed `no quorum`.
- **Cause.** The surviving coordinator trusted its log and led, so its repair loop put the added nodes into a cell. The two new coordinators then counted them as empty nodes, which get no data without a verified majority.
- **Fix.** `RepairController` changes the cells only after a read from a majority of verified coordinators. The manual's table promised a recovery without the operator, and now gives the steps.
- **Rejected.** Letting new directories adopt the survivor's trust, which would recover without the operator, as 0.2.0 did. If the survivor was cut off while the other two acknowledged a batch, exact answers would omit it silently.
- **A wrong first version** made that read before every repair command. The added messages changed the random numbers of `LargeClusterTest`, whose simulated loader then drew only dead substitutes for one partition, and does not retry.
- **Tests.** `ReplacedDirectoryTest.leaderPlacesNoNodeWithoutAVerifiedMajority`, and `two_wiped_hosts_never_recover.py`.
