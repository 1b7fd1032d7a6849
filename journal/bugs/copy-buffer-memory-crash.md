# Parallel COPYs with an unclosed quote ended a coordinator

Found by a model, testing independently.

**Symptom.** `OutOfMemoryError` at the 15th session, with a heap of 1 GiB.

**Cause.** Each COPY buffered up to 64 MiB of a record, and up to 32 unparsed blocks, outside any account. Binary COPY
did too.

**Fix.** `CopyMemory` charges both to the connection's account, so the role's limit applies. A COPY waits for its
earlier blocks while the process has 64 MiB to parse.

**Test.** `copy_buffer_memory_crash.py`; `CopyMemoryTest`.

**Cost.** Many parallel COPYs of very long records can fail with `53000`.
