# Roles and temporary tables

## Roles
**Problem.** 300 analysts cannot share the administrator's password, and a mistyped DELETE from one
of them would destroy data.

PostgreSQL's grants per object were not built: every analyst reads every table, so three ordered
access levels cover the need, and a check is one comparison.

Roles are part of the catalog, not a store of their own. Every statement already reads the catalog
through a quorum, so a demotion or drop applies to the next statement on every coordinator without
any further message. The salt and verifier are computed before the Raft command, which keeps the
state machine deterministic and the password out of the log.

Two gaps in checking "the role of this name, at each write" shaped the design:
- A dropped role that is created again for another person would revive the old sessions. A role has
  a random id, and a session keeps the id with which it logged in.
- A loader that is demoted in the middle of a transaction has already passed its checks. COMMIT
  checks again.

Clients may send a ready verifier, so its iteration count is bounded: the console checks plain
passwords, and would otherwise do as much work per login as a user chose.

## Temporary tables
**Problem.** An analyst wants to join 5,000 proposed prices from a spreadsheet, and has no right to
create tables.

| Option | Cost |
|---|---|
| A real replicated table with an owner | A Raft commit and a write on every node per change; cleanup after a lost session or coordinator; a new load version for everyone. Not built. |
| Rows in the session, bound as constant rows | Each query carries the rows to the nodes, so their size must be bounded. |

The second needs nothing from the planner, the nodes or repair, and a crash leaves nothing behind.
Joining 5,000 rows to 200,000 lines on 2 nodes took 867, 239 and 171 ms in three successive runs on
a heavily loaded machine. The cost of sending the rows to thousands of nodes has not been measured.

A limit per session is not enough, since 2,000 sessions of 16 MiB exceed any heap. Sessions draw on
a shared 256 MiB. Each append copies the table and checks its whole key again, which is quadratic
for single-row INSERTs and accepted at these sizes.

A temporary table hides a permanent one of the same name. Every statement that resolves a name must
therefore look there first, even to refuse: otherwise `DELETE FROM orders`, meant for a scratch
copy, would delete the real orders.
