# A pinned load version revealed masked values

Privileges were checked in the latest catalog only. After `UPDATE` and then `GRANT`, the grantee could pin the version before the update.

| Option | Verdict |
|---|---|
| Allow pinning only to owners and `pg_read_all_data` | Analysts with grants would lose it. |
| Refuse every version before the last `GRANT` | An unrelated grant would end every pinned session. |
| Store a load version with each grant | Memberships, owners and view definitions would each need one. |
| Keep the last catalog of each recent version | Chosen. It is in memory beside the version's manifest, and nothing is stored. |

`PinnedAccessCheck` accepts a table that the role could then read whole. Otherwise it compares the column grants and view definitions that lead from the role
to the table. It does not know which of them the query used, so a new grant of one column also refuses the other columns at earlier versions.
