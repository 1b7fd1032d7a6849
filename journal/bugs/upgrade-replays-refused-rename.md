# An upgrade performs a rename that the earlier release refused

- **Found by** a model, testing independently.
- **Symptom.** Under 0.3.0, a `COMMIT` failed with `2BP01` because another session had created a view on the table that it renamed. After the upgrade the table had the new name.
  A later batch was then rejected, and every query failed. If the transaction swapped two tables and dropped one, the live table was gone without an error.
- **Cause.** The log stores refused requests too. 0.4.0 allows that rename, and applied its own rules to every entry.
- **Fix.** The editors get each entry's format version. A cluster that 0.4.0 has already upgraded has entries that depend on the rename. Its snapshot usually has that outcome.
  Otherwise `RatisStateMachine.repeatReplay` applies the entries since the snapshot again, under the rules of 0.4.0, when it reaches the first entry of that release.
- **A rejected idea** was to look ahead in the log for such an entry. A coordinator that was down during the upgrade does not have it yet.
- **Other rules.** I read the differences between the state machines of all four releases, and compared their initial placements for 540 cluster shapes. The archived logs found no other difference either.
  A wrong guess was `ADD COLUMN` with a default, which raises the rule version from 0.4.0 on; 0.3.0 refuses it before the log.
- **A further effect.** 0.4.0 replayed from each coordinator's own snapshot, so those of an affected cluster may already disagree. The log does not record where the snapshots were.
  Such coordinators are [now detected](upgraded-coordinators-disagree.md).
- **Tests.** `ArchivedLogTest`, `UpgradedLogTest`, and the scripts `upgrade_replays_refused_rename.py` and `upgrade_keeps_replayed_rename.py`.
- **Cost.** Format 5. A start without a snapshot of 0.4.0 may apply the earlier entries twice.
