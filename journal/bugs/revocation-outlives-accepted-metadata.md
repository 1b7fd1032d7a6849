# A revocation outlived the history that ACCEPT METADATA gave up

- **Found by** a model, by reading. The script then showed it on release 0.5.0.
- **Symptom.** Restored coordinators had learned of a later `REVOKE` from the nodes. After `ACCEPT METADATA` the role had its privilege, but lost it whenever the quorum was late.
- **Cause.** Processes keep revocations in memory, by catalog version, and a coordinator without a quorum applies those after its own version. The accepted history used the same version numbers again.
- **Fix.** `ACCEPT METADATA`, and a `DECOMMISSION NODE` that drops a witness, raise the catalog version to the clock's milliseconds, so every earlier revocation lies in the past.
- **Rejected.** Clearing the coordinator's memory: a node that was cut off would supply the revocations again. A fixed increment: the history that is given up may contain one too.
- **Tests.** `revocation_outlives_accepted_metadata`.
