# A restarted coordinator did not catch up while the others served queries

- **Found by** a model, testing independently.
- **Symptom.** With about 10,000 entries to apply and six clients on the other coordinators, it had no quorum after 42 s. Without the clients it took 7 s.
- **Cause.** Every statement asks every coordinator for its last command. The answer read each unapplied entry under the log's fair lock, so hundreds of such scans starved the appends and applies.
- **Fix.** `HistoryReader` reads only the first and the last command of each term, and finds the terms by bisection.
- **Tests.** The script `coordinator_catch_up_starves.py`, and `HistoryReaderTest`, which compares the result with the full scan.
