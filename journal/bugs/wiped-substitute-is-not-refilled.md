# A substitute's lost copy of a batch was never made again

- **Suspected by** a model, from reading.
- **Symptom.** While a replica is down, a substitute holds the second copy of its batches. If the substitute's disk was emptied, they had one copy until the replica returned or was rebuilt,
  which in a mass outage, or with both replicas down, has no bound.
- **Cause.** An assignment told a substitute only what to keep. Nothing fetched a missing delta, or replaced a holder.
- **Fix.** After each restart and each change of the placement, an assignment lists the deltas that name the node as a holder, and the node fetches those that it lacks. The leader
  replaces a holder that is lost or decommissioned (`HolderPlanner`).
- **Test.** `LastCopyTest`.
