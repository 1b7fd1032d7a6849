# An admin password with a space broke a local cluster for good

Found by a model, testing independently.

**Symptom.** `cluster start` failed and printed the password, also once the old one was back.

**Cause.** The password was stored in a URL without percent-encoding, and the next start parsed that URL for its port.

**Fix.** It is encoded, and the port is read without the password, so such a directory starts again.

**Test.** `admin_password_breaks_launcher.py`; `ProcessPlannerTest.encodesThePasswordInTheUrl`.

**Cost.** None.
