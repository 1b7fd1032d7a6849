# A coordinator started with a list of another length

- **Found by** a model, reading the code.
- **Symptom.** It started without an error on the directory of a cluster with another number of coordinators.
- **Cause.** Ratis uses the members in its log, but `QuorumReader` counts a majority of `--coordinators`. With a list of one, a cut-off coordinator is its own quorum for reads.
- **Fix.** The coordinator refuses to start if the two numbers differ.
- **Limit.** An empty directory has no members to compare, so a wrong list is noticed only at the next start.
- **Test.** `CoordinatorCountTest`.
