# Unconfirmed leads

Models that tested independently saw these once, or inferred them from the code. None has a script or a fix.

| Lead | Evidence |
|---|---|
| `IN` over grouped extremes gets `54000` at a 90% sample with 900 MiB heaps | Once |
| In `FormatCompatibilityTest`, a coordinator of the format 2 cluster exited when all processes were restarted after a kill | Once, at a load average above 100 and without a network namespace. Its log was not kept, so a port conflict is not ruled out. |
