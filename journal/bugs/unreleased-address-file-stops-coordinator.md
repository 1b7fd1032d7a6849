# A coordinator did not start on the directory of an unreleased build

- **Found by** a model, retesting [the directory ids](clone-reuses-dropped-coordinator-address.md), which caused it.
- **Symptom.** On a directory that d22109dc had written, the coordinator exited with a `NullPointerException`. No release has written the file `coordinators`.
- **Cause.** That file got new fields within format 5, and kept its magic number, so a missing field was read as null.
- **Fix.** The files of coordinators and nodes have new magic numbers. An earlier one is unreadable, which already means a warning and the use of `--coordinators`.
- **Test.** None in CI, which builds only releases. By hand, a cluster of d22109dc started, took an insertion and gave the exact sum.
