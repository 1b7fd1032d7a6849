# A portal sees commits between its Bind and its first fetch

- **Found by** a model, testing independently.
- **Symptom.** A cursor of asyncpg lacks rows that another session deleted after it was opened. It still reads one load version; `DECLARE` is not affected.
- **Cause.** Bind pins no version. A pending portal ran early only before a write of its own session.
- **Fix.** It also runs at the Sync or Flush that tells the client that it is open, like `DECLARE`. Its error is kept for the first fetch, as in PostgreSQL; before, it failed the session's next write. A lease of the version from Bind was rejected: an idle client would hold back purges, and a dropped table would still fail the fetch.
- **Cost.** A portal that is opened and never fetched now runs, holds its rows, and applies a `set_config` in it.
- **Test.** `MessageSequenceTest.openPortalIgnoresCommitOfAnotherSession`, the last record of `message-sequences.txt`, and `portal_sees_later_commit.py`.
