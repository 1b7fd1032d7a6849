# A truncated export exited with 0

Found by a model, testing independently.

**Symptom.** On a full disk, the shell reported 50,000 rows and had written 64 KiB.

**Cause.** `PrintWriter` swallows errors, and picocli's writer hides those of `System.out` even from `checkError`.

**Fix.** The writer wraps `System.out` directly, and is checked before the row count is printed.

**Test.** `shell_export_write_error.py`.

**Cost.** None.
