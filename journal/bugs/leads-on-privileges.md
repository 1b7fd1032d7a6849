# Leads on privileges that are no leaks

A model listed these while testing roles. Each was checked by the code, and by a test where one is named.

| Lead | Result |
|---|---|
| A circular grant option is accepted, where PostgreSQL gives `0LP01`. | A revocation keeps only the grants that are reachable from the owner, so a cycle does not survive (`revoke_removes_circular_grants.test`). |
| A `GRANT` or `REVOKE` without a grant option can succeed, where PostgreSQL gives `42501`. | It changes nothing, and says so in a notice. |
| `MERGE ... DO NOTHING` needs no privilege to write. | Its conditions need `SELECT` (`NonInterferenceTest`), and it counts no rows. |
| `CREATE INDEX` needs no privilege. | It reads no rows. A unique index, whose failure could quote a value, gets `0A000` (`NonInterferenceTest`). |
| `PREPARE`, an unused `WITH` query, `WITH NO DATA` and `OWNER TO` ask for more than PostgreSQL. | They only refuse. |
| A commit does not notice that a table which it read was revoked and then dropped. | The statement read those rows while the role could, and its client could have kept them too. |
| A resend under another role's batch id tells whether guessed rows equal that batch. | It needs the privilege to write those tables, and a guess of the whole batch. The manual says that batch ids are shared. |

`NonInterferenceTest` compares what one role gets from two databases that differ only in what it cannot read: about 240 results, errors, notices, plans, system tables and
estimates in an outage. The views of the schema `cohash`, `pg_stat_activity` and `pg_database` describe processes and times, so it only searches those for the hidden texts.
