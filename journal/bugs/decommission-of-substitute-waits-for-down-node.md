# The decommission of a substitute waited for an unrelated node

- **Found by** a model, testing independently.
- **Symptom.** One node was down for 10 batches. A decommissioned node that had been its substitute was still listed 60 s after its last move.
- **Cause.** Holders of a pending delta were only ever added. The delta is released once two replicas have applied it, and one of them was down.
- **Fix.** Nodes report the version up to which they have all deltas that they hold. The new command `RemoveHolder` ends the duty of a decommissioned node once two others, in separate failure domains, have each of its deltas.
  The same applies to a surviving replica that is decommissioned.
- **Tests.** `LastCopyTest`, and the script `decommission_of_substitute_waits_for_down_node.py`.
- **Cost.** One more kind of log entry, in format 5.
