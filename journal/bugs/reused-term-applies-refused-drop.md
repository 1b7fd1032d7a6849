# An intact coordinator applied a DROP TABLE that the restored majority had refused

- **Found by** a model, testing independently.
- **Symptom.** Each `DROP TABLE` failed with 55000, and the table was gone after the documented recovery.
- **Cause.** The restored pair elected a leader in a term that the third had already seen. Ratis takes entries with equal terms and indexes to be equal
  (`RaftServerImpl.checkInconsistentAppendEntries`), so the third appended the pair's tail to its own log. It had no rollback marker, and applied the command.
- **Fix.** Every Raft message carries its sender's [epochs](k4-restored-majority-is-exact.md). `HistoryGuard` refuses a leader or candidate that lacks a
  command which the receiver knows to be committed, and an append whose matching position belongs to another epoch. A leader with a rollback marker may not
  truncate even uncommitted commands, since the receiver may have missed only the notice of their commit.
- **Rejected.** Random jumps of the term would make terms unique, but cause an election at each restart, and would not stop a [snapshot](stale-snapshot-replaces-intact-log.md).
- **Tests.** The script `reused_term_applies_refused_drop.py`, and `DivergedLogTest`.
- **Cost.** A write through the diverged coordinator fails with 57P03 after 20 s, not with 55000.
- **Timing of the script.** Its last step restarts three coordinators and allows 30 s. Each start takes 13 to 15 s of CPU, half of it in the JIT compilers and a third in the main thread, which runs the warm-up.
  On a busy machine the step took 18 s on 3 cores, and 24 s on 2. It failed once on cores that another job shared.
