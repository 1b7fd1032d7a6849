# A long query loses its load version

- **Found by** a model, testing independently.
- **Symptom.** A query of two rounds, with 15 s between them, got `53000` with "4 down" on a healthy cluster once 64 batches had committed.
- **Cause.** A store kept 64 versions. Beyond that, only a task of the same query kept one, on the node that ran it, and for 3 s after its last attempt.
  Nothing kept the version between rounds, for a query that waited for admission, or on the replica that a failover would use.
- **Fix.** The statement owns the version, not its tasks. A coordinator registers each statement (`VersionLeaseSender`). Once one is 3 s old and its
  load version or placement is no longer the latest, it sends a lease to every node, every 2 s. A store keeps a version for 8 s beyond its limits, so the lease
  arrives in time however fast batches commit, and queries with the default deadline cause no message. The lease also postpones the deletion of a
  replica that has moved away, which the same query would have lost after 30 s.
- **Tests.** The script, `ReplicaTest` and `LastCopyTest`.
- **Cost.** One message per node and coordinator every 2 s while a long statement runs beside loads. A leased version keeps the disk space of its files. `PURGE`
  fails after 2 minutes if a statement still uses a replica that has moved away.
- **Limits.** A node that restarts, or that hears no lease for 30 s, forgets the version, and its partner answers. A statement keeps the placement with which it
  began, so it counts a decommissioned node that is stopped under it as down.
- **Rejected.** Keeping tasks until the query's deadline would not reach the second replica, and would keep an hour of versions for a query that has ended.
- **Changed test.** `ReplicaStoreTest` asserted that the 65th version is gone at once. `ReplicaTest` now asserts that, after the 8 s, with a given clock.
  A reviewer found that nothing then checked the store itself, so `forgetsOlderVersionsUnlessTheyAreLeased` does.
