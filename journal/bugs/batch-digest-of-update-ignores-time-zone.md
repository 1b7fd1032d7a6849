# Another write passed for a resend under another time zone

- **Found by** a model that tested the fix of [batch-digest-ignores-role](batch-digest-ignores-role.md).
- **Symptom.** One `UPDATE` text under one batch id, but another `TimeZone`, `DateStyle` or pinned version, was acknowledged as already committed. Its values were not stored.
- **Cause.** Those settings were only in the request digest. When that differed, a write that reads tables was compared by its text alone.
- **Fix.** The binder reports when it converts a value by a zone or a date order. If that write is compared by its text, the batch id stores the zones or orders of the session, the prepared statement and the temporary views, and always the pin.
- **Cost.** A true resend of such a write gets `23505` if it pins another version, or has another zone although its literals have offsets. A digest grows by up to 78 characters.
- **Test.** `batch_digest_of_update_ignores_time_zone`.
