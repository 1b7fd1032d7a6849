# A power loss could undo a vote or a term

- **Found by** a model, reading Ratis 3.3.0. No power loss was staged; the JDK's `FileForce` events show the missing sync.
- **Cause.** Ratis syncs `raft-meta.tmp` and renames it, without a sync of the directory. `RaftDirectory` synced that only when its file names changed, which this rename does not do.
  A coordinator could vote twice in a term, or follow an old leader after it had acknowledged a new one, if `RecoveryGuard` reached no peer with the newer term.
- **Fix.** The directory is also synced when the file's content has changed: before every reply to a Raft call, and before a candidate asks for votes.
- **Test.** `RaftDurabilityTest`.
