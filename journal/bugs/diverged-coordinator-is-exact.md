# A diverged coordinator labeled stale answers exact

- **Found by** a model, testing independently.
- **Symptom.** Beside a restored majority, the intact coordinator answered exactly with 100 of 103 acknowledged rows.
- **Cause.** A quorum read compared log indexes only, so a longer log of another history counted as current.
- **Fix.** A coordinator also reports its last command's [epoch](k4-restored-majority-is-exact.md) and index, and counts toward a read only if the
  reader has applied that command.
- **Tests.** `DivergedLogTest`, and the script `diverged_coordinator_is_exact.py`.
- **Cost.** The diverged coordinator answers with `no quorum` until an operator empties its directory. It does not do so itself, since it may have the newest disk.
