# A deleted spool directory failed every write

- **Found by** a model, reading the code.
- **Symptom.** 58030 until the coordinator restarted. The directory always looks empty, since its files are unlinked.
- **Cause.** It was created only at the start.
- **Fix.** `SpoolFile` creates it again.
- **Test.** `LoadBatchTest`.
