# Replacing a masking function reveals earlier versions

- **Found by** a model, testing independently.
- **Symptom.** After a column was overwritten and its view's masking function replaced, a pinned query read the original values.
- **Cause.** `PinnedAccessCheck` compared the definitions of views, and not those of their functions.
- **Fix.** A read through a view includes every function that the view calls, directly or not.
- **Tests.** `replaced_function_unmasks_earlier_version.py`, `earlier_version_stays_restricted.test`.
- **Cost.** Any replacement of such a function ends that role's access to earlier versions, as that of the view does.
