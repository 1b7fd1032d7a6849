# A resent HTTP request committed twice

- **Found by** a model, testing independently, and by another in the console.
- **Symptom.** A swap of two tables took effect and ended with an error. Its copy with the same `request_id` swapped them back.
- **Cause.** The [exception of the error handler](http-denies-stored-schema-change.md) left the registry before it had recorded a response, and no record meant that nothing was stored.
- **Fix.** A request counts as possibly committed unless its result says otherwise. The copy of one that ended without a result gets `08007`.
- **Tests.** The script `resent_request_swaps_tables_twice.py`, and `RequestRegistryTest`.
- **Cost.** After an internal failure, a request that stored nothing needs a new `request_id`.
