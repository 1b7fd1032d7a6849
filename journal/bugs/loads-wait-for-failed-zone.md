# Loads waited 5 s for each node of a zone that was cut off

- **Found by** a model, testing independently, first with 200 nodes and then with 36.
- **Symptom.** An `INSERT` that began 5 s after a zone was paused took 27 to 36 s.
- **Cause.** The batches in flight needed new holders, and every later write waited for those. A new holder asked the sources of its deltas in turn, and each silent one cost a timeout.
- **Fix.** A node fetches only from a source that has answered an empty request. If the first has not within 200 ms, it asks the delta's other sources too.
  `DeltaCopier`, which copies the deltas of an open batch, paid the timeout for each partition, and now asks a source that has failed last.
- **Tests.** `ZoneOutageTest`, and the script `loads_wait_for_failed_zone.py`, whose `INSERT` took 6.9 s in one run. The simulated batch takes 7 s, and 13 s without the fix.
- **Cost.** One more round trip for each source of a fetch.
