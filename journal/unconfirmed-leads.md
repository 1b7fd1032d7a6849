# Unconfirmed leads

Models that tested independently saw these once, or inferred them from the code. None has a script or a fix.

| Lead | Evidence |
|---|---|
| `IN` over grouped extremes gets `54000` at a 90% sample with 900 MiB heaps | Once |
| In `FormatCompatibilityTest`, a coordinator of the format 2 cluster exited when all processes were restarted after a kill | Once, at a load average above 100 and without a network namespace. Its log was not kept, so a port conflict is not ruled out. |
| An approximate anti join, full join or `EXCEPT` of about 20,000 `CUBE` groups exceeds 2 GiB, probably because their keys count as uncertain and all pairs are compared | 3 of 288 queries of `sweep-coverage nested` (`--seed 7`, `nested-7002/25`); the one that was tried on the previous release fails there too. A cluster answered a similar query. |
