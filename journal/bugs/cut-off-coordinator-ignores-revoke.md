# A coordinator without a quorum ignores a `REVOKE` (open)

- **Found by** a model, which reviewed a narrowed promise of docs/guarantees.md. The promise is restored.
- **Symptom.** A coordinator that is cut off from the others serves a role with its old privileges for two minutes. Then it refuses every role but `admin`, although the partitions respond.
- **Cause.** It cannot tell whether the others have committed a `REVOKE`, or are down.
- **Why it is open.** Three promises conflict here: a `REVOKE` applies everywhere once acknowledged, writes continue with a majority of the coordinators, and a coordinator without a quorum still gives approximate answers.
  No system keeps all three beside a coordinator that no message reaches. A `REVOKE` could wait out the two minutes of each absent coordinator, which would delay every such statement during an outage. That was not attempted.
- **Tests.** `cut_off_coordinator_ignores_revoke.py`, which fails, and `dropped_role_reads_without_quorum.py`, which checks the two minutes.
