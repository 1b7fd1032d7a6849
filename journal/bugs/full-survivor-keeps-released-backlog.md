# A disk that a backlog had filled stayed full after the outage

- **Found by** a model, testing independently.
- **Symptom.** The surviving replica kept 3 MB of released batches, had no free byte, and never caught up.
- **Cause.** The store saved its manifest before it deleted any staged batch. The write that had met the full disk was the manifest's, so each attempt failed there.
- **Fix.** The store remembers which batches it has applied since the manifest was saved, and saves it only for those. A batch that cannot be dropped no longer stops the deletion of later ones.
- **Tests.** `DiskFailureTest`, and the script `full_survivor_keeps_released_backlog.py`.

## A second cause

After that fix, the script still failed in about half of its runs.

- **Cause.** Once the survivor could not write, two other nodes took over the backlog. When the other replica had caught up, the backlog grew past the survivor's version, so it could end only after the survivor had caught up too.
  The survivor kept every batch of a backlog of its replicas, although it was no longer a holder, and so had no space to catch up.
- **Fix.** A node keeps a backlog's batches only while it holds or replays that backlog. A full replica stays a holder until another one has caught up.
- **Wrong guesses.** That `releaseEntries` needs to write; it does not. A first version let the survivor delete its batches during the outage, when no peer could supply a copy and it might have had to fetch them again.
- **Test.** `BacklogTest.survivorWithAFullDiskDeletesTheBacklogThatOtherNodesHold`. A stricter copy of the script, which required both the deletion and full replication, passed three of three runs with no staged byte left.
- **Cost.** None.
