# A coordinator without a quorum ignored a `REVOKE`

- **Found by** a model, which reviewed a narrowed promise of docs/guarantees.md. The promise is restored.
- **Symptom.** A coordinator that was cut off from the others served a role with its old privileges for two minutes.
- **Cause.** It could not tell whether the others had committed a `REVOKE`, or were down.
- **Fix.** Half of the nodes fetch an assignment before any change is acknowledged, so assignments now carry each `Revocation`: lost grants, those of a dropped object included, and dropped or altered roles.
  If a read of the quorum is late, the coordinator asks up to 32 nodes for them while it waits, and removes that access from its catalog. Other statements get their approximate answers as before.
- **Rejected.** Refusing every role once a node has a later catalog version. Any DDL would then end the approximate answers.
- **Tests.** `cut_off_coordinator_ignores_revoke.py` and `cut_off_coordinator_serves_dropped_role.py` failed without the fix. `RevocationsTest` has each kind of change.
- **Cost.** A comparison of the catalogs at each change, a field in assignments, and a message. Each process keeps up to 16,384 revocations, with 100,000 grants, in memory. No stored format changed.
  That coordinator also refuses a privilege that was granted again.
- **Limits.** Replies that miss a query's wait for the quorum apply from the next statement on. A redefined view keeps its earlier definition there, as every object does under `no quorum`.

## Open: the nodes are cut off too

`cut_off_node_serves_revoked_role.py` fails. Let a coordinator and some nodes exchange no message with the majority. They receive the same messages whether the majority is down or has just acknowledged a `REVOKE`.
In the first case they must answer approximately for two minutes, so they answer in the second too. Both promises hold only if the acknowledgement waits out those two minutes.
Each `REVOKE` and `DROP` would then block for that long after the failure of one zone, which the majority cannot tell from a cut. `dropped_role_reads_without_quorum.py` checks the two minutes.
