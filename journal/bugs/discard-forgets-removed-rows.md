# DISCARD forgot how many rows were ever removed

- **Found by** a model, reviewing [the fix for sums after a large DELETE](sum-after-mass-delete.md).
- **Symptom.** After a discard to a surviving replica, the manifest's `removedRowCount` was 0, so the allowance for the rounding of its sums was too small again.
- **Cause.** A discard takes the statistics from that replica, and nodes did not store the count. The resolution of disputed replicas used the same small allowance.
- **Fix.** The stored statistics end with the counts. Those of earlier formats have none.
- **Rejected.** Keeping the manifest's count in the discard needs no change of format, but does nothing for disputes.
- **Tests.** `PartitionDiscarderTest.discardKeepsTheRemovedRowCountOfTheSurvivingReplica`. `RandomHistoryTest` compares a replica's whole statistics with the manifest's again.
- **Cost.** 8 bytes per table in each delta and each version of a replica.
