# A waiting batch ignored a node that had replaced a lost one

- **Found by** a model, testing independently.
- **Symptom.** An `INSERT` right after the lost node of two was decommissioned waited 60 s and got `40001`, although the new node had its replicas within seconds.
- **Cause.** `DeltaStager.awaitCopies` chose substitutes from the placement that it read at its start. Since 02abce0f a node is placed only after the quorum is back, which makes this order likely.
- **Fix.** The wait reads the state again whenever the revision has changed. The revision that proves the copies stays the first one, so the commit still rejects a holder that has restarted or left since, and that copy is staged again.
- **Test.** `staging_ignores_replacement_node.py`. Waiting for `quorum_available` instead of an exact answer missed the interval.
