# Every `cohash load` fails after a batch without an id

**Found by** two models independently, while testing the fix of [directory ids](directory-batch-id-collision.md), which caused it. It was never released.

**Cause.** The loader reads the committed ids from `cohash.batches`, which also lists batches without one, and parsed the NULL. The loader's tests had loaded only through the loader, and a script that would have shown it accepts exit code 1.

**Fix.** The query selects only batches with an id.

**Test.** `regressions/operations/loader_fails_after_batch_without_id.py`.
