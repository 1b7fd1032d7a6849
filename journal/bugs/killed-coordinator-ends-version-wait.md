# A killed coordinator made nodes refuse a new version

- **Found by** a model, testing independently, once: an exact query with a 30 s deadline got `53000` in the second of a coordinator's kill.
- **Cause.** A node that lacks a query's version fetches its assignment, from the coordinator that it last heard from. A slow reply was hedged, but a refused connection failed the fetch at once, and that ended the query's wait.
- **Fix.** A failed connection starts the hedge immediately, and the fetch fails only with the last coordinator.
- **Test.** `AssignmentFailoverTest`, on real sockets. A first test in the simulation passed without the fix, because its requests fail only by timing out.
