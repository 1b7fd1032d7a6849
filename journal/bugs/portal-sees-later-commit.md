# A portal sees commits between its Bind and its first fetch (open)

- **Found by** a model, testing independently.
- **Symptom.** A cursor of asyncpg lacks rows that another session deleted after it was opened. It still reads one load version; `DECLARE` is not affected.
- **Cause.** Bind pins no version. A pending portal runs early only before a write of its own session.
- **Not attempted.** There was no time.
- **Test.** `portal_sees_later_commit.py`, which fails.
