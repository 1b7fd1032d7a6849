# Clients could not trust two generated certificates at once

Found by a model, testing independently.

**Symptom.** During a replacement, libpq verified only the first certificate of `sslrootcert`.

**Cause.** All generated certificates had the same subject, by which OpenSSL looks up a trusted one.

**Fix.** Each subject has a random part.

**Test.** `certificate_replacement_locks_out_clients.py`.

**Cost.** None.
