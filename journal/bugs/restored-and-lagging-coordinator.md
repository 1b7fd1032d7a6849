# One restored and one lagging coordinator answered exactly without the last batch

- **Suspected by** a model, from reading.
- **Symptom.** A batch committed on two coordinators. One was restored from a backup while the other was down. With the third, which had been cut off, it
  formed a majority, and the third answered exactly at the old version.
- **Cause.** Only the reading coordinator had to be confirmed by the nodes, and the third had been since its start.
- **Fix.** Each member of the majority must be [confirmed](k4-restored-majority-is-exact.md). The two still elect a leader, because a restored disk cannot be
  recognized locally, but accept no write. The nodes then cause a rollback marker, and the intact disk recovers the cluster.
- **Test.** `DivergedLogTest.restoredCoordinatorFormsNoExactMajorityWithOneThatLags`.
