# A recursion loses its load version

- **Found by** a model, testing independently.
- **Symptom.** A recursion of 2,000 steps over a replicated table got `53000` after 64 commits to another replicated table.
- **Cause.** Each step is a query with its own id, so the steps did not share the version that a task kept.
- **Fix.** The statement leases the version, binding included; see [long-query-loses-version.md](long-query-loses-version.md).
- **Test.** The script.
