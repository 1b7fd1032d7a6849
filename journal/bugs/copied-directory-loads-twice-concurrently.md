# Concurrent commands loaded both a directory and its copy

- **Found by** a model, testing independently. Release 0.2.0 did not have it.
- **Symptom.** Two overlapping commands loaded one delivery from two paths, and both exited with 0.
- **Cause.** The [new batch id](directory-batch-id-collision.md) contains the path, so the server saw two ids. The loader
  compared them only with the ids that it had read at its start.
- **Fix.** The loader sends the premise of its plan with the batch, as `cohash.batch_exclusion`: no id after the last version that it knows has this
  fingerprint and a path outside the command. The coordinator checks that up to the version at which it checks keys, and the log entry checks the later ones.
  After `23P01` the loader reads the ids and plans again, so it stops or skips as if it had started later.
- **What failed.** The first repair read the ids again after the load, and could only report the duplicate. A check by the client before `COMMIT`
  only shortens the race, and an id without the path omits directories again.
- **Tests.** The script `copied_directory_loads_twice_concurrently.py`, `BatchLoaderTest`, `ResendTest`, `MetadataStoreTest` and `ResumePlannerTest`.
- **Cost.** One more setting. Each commit of a directory scans the ids that have committed since its command started.
