# Each restart gave a revoked role two more minutes on a cut-off coordinator

- **Found by** a model, reviewing the limit on serving roles without a quorum.
- **Symptom.** A coordinator that could not learn of a `REVOKE` or `DROP ROLE` served the role again after each restart.
- **Cause.** The time of the last contact with a majority was only in memory, and began at the start of the process.
- **Fix.** It is written to a file every 5 s, without a sync. A file that is absent, damaged or ahead of the clock counts as expired, so a lost write only shortens the time.
- **Test.** `QuorumMonitorTest.continuesTheTimeAcrossARestart`.
- **Cost.** A coordinator that starts without a quorum, after more than two minutes, serves only `admin` until it has one.
