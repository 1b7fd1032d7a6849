# PURGE waited for its own lease

- **Found by** a model, testing a fix.
- **Symptom.** A `PURGE` that began while replicas moved failed with `55000` after 120 s, on a healthy cluster.
- **Cause.** Our [version lease](long-query-loses-version.md) covered every statement. It keeps moved replicas, and a purge waits for their deletion.
- **Fix.** A purge takes no lease.
- **Test.** The script.
