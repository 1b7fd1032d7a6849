# psycopg's executemany lost a duplicate key error

- **Found by** a model, testing independently.
- **Symptom.** In autocommit mode it raised "cannot exit pipeline mode while busy", and the connection was unusable.
- **Cause.** Keys are checked by the commit at Sync, so the error followed the last CommandComplete. That is valid, but psycopg 3.1 and 3.2 mishandle it, also for a deferred constraint of PostgreSQL.
- **Fix.** The CommandComplete of an implicit transaction waits for the next message. If that is Sync, a failed commit replaces it. The protocol lets a server delay its output until Sync or Flush.
- **Not changed.** A client that sends Flush before Sync must get its CommandComplete first.
- **Tests.** The script `executemany_loses_duplicate_key_error.py`.
- **Cost.** None.
