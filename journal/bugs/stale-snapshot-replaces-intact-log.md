# A restored leader's snapshot replaced the only intact log

- **Suspected by** a model, from reading.
- **Symptom.** A restored majority wrote past the intact coordinator's last index and purged its log. That coordinator then installed the majority's snapshot.
- **Cause.** Ratis installs any snapshot beyond the follower's commit index, without comparing an entry (`SnapshotInstallationHandler.checkAndInstallSnapshot`).
- **Fix.** The check of [reused terms](reused-term-applies-refused-drop.md) precedes each chunk.
- **Test.** `DivergedLogTest.snapshotOfARestoredMajorityDoesNotReplaceTheIntactLog`.
