# An earlier batch id set now() back inside a view

- **Found by** a model, testing independently.
- **Symptom.** A role whose entitlement had expired set `cohash.batch_id` to any earlier id, and copied the view's rows into a temporary table.
- **Cause.** A resend gives its writes the `now()` of the first attempt, so that equal rows have equal digests. That time also reached the text of views.
- **Fix.** A permanent view of relations, with the views and functions that it uses, reads the real start of the transaction. A write that reads tables is compared by its text, so it does not need the earlier time.
- **Rejected.** Comparing the batch's role. A role could still resend a batch of its own from before the expiry.
- **Tests.** `batch_id_rewinds_view_time.py`, `resend_keeps_view_time.test`.
- **Cost.** A resend's row counts may differ from those of its first attempt, as they already could.
