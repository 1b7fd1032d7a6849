# Resuming in another locale loaded a directory twice

Found by a model, testing independently.

**Symptom.** `Zürich/` loaded again under `LC_ALL=C`.

**Cause.** The batch id had the name as the locale decoded it.

**Fix.** The name comes from the bytes of the path, and [`bin/cohash` sets the locale](shell-argument-encoding.md). An
id of the earlier form matches in either decoding.

**Test.** `resume_in_other_locale.py`.

**Cost.** None.
