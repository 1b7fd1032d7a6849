# Arguments lost their non-ASCII characters without a UTF-8 locale

Found by a model, testing independently.

**Symptom.** Under cron, `cohash sql -c` stored U+FFFD in place of `ö`, and exited with 0.

**Cause.** The JVM decodes arguments by the locale.

**Fix.** `bin/cohash` sets `LC_ALL=C.UTF-8`, and any command refuses an argument with U+FFFD.

**Test.** `shell_argument_encoding.py`.

**Cost.** A terminal in another encoding cannot pass non-ASCII arguments.
