# A waiting batch ignores a node that has replaced a lost one (open)

- **Found by** a model, testing independently.
- **Symptom.** An `INSERT` right after the lost node of two was decommissioned waits 60 s and gets `40001`, although the new node has its replicas within seconds.
- **Cause**, from the code. `DeltaStager.awaitCopies` chooses substitutes from the placement that it read at its start. Since 02abce0f a node is placed only after the quorum is back, which makes this order likely.
- **Not attempted.** There was no time. Reading the state anew must allow for holders that have been removed.
- **Test.** `staging_ignores_replacement_node.py`, which fails. Waiting for `quorum_available` instead of an exact answer missed the interval.
