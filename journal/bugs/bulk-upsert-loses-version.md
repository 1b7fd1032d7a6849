# A large upsert never commits beside small inserts

- **Found by** a model, testing independently.
- **Symptom.** An upsert of 3 million rows got `40001`, "no live replica of partition 0 is current", on a healthy cluster, while clients inserted into another table.
- **Cause.** A commit looks up keys, and measures the rows that it replaces, at the version that it read first. After 64 other commits no node had that version, and each new attempt met the same.
- **Fix.** Each attempt leases its version, as [a long query](long-query-loses-version.md) does. So do the key checks of a statement, and the key repair after a discard.
- **Test.** The script.
- **Wrong guess.** I first put the lease around statements only, and missed that a commit reads its own state.
