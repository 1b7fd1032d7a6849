# mode() in a recursive step saw no rows

- **Found by** a model, testing independently.
- **Symptom.** The recursion ended after its seed.
- **Cause.** `mode()` copies its input with new variables, and the copy of the placeholder was not recognized.
- **Fix.** The placeholder is recognized by its batch, which copies share.
- **Tests.** `recursive.test`, and the script `recursion_mode.py`.
- **Cost.** None.
