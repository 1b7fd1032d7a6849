# A resent HTTP request committed twice

- **Found by** a model, testing independently, and by another in the console.
- **Symptom.** A swap of two tables took effect and ended with an error. Its copy with the same `request_id` swapped them back.
- **Cause.** The [exception of the error handler](http-denies-stored-schema-change.md) left the registry before it had recorded a response, and no record meant that nothing was stored.
- **Fix.** A request counts as possibly committed unless its result says otherwise. The copy of one that ended without a result gets `08007`.
- **Missed at first.** Another model found that a copy which runs again under a batch id may compute another id, as from `now()`. Its first commit must now have the recorded one.
- **Tests.** The scripts `resent_request_swaps_tables_twice.py` and `resent_request_with_computed_batch_id.py`, and `RequestRegistryTest`.
- **Cost.** After an internal failure, a request that stored nothing needs a new `request_id`.
