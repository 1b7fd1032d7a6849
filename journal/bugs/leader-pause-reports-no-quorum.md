# Answers say `no quorum` when the leader stops with an entry in flight (open)

- **Found by** fault runs of the metadata service; a model wrote the script.
- **Symptom.** Queries through the two healthy coordinators are approximate, with the reason `no quorum`, until the election. The label is true: the version may be stale.
- **Cause.** A follower has an entry of which it does not know whether it committed. The leader may have acknowledged it, so a [quorum read](../metadata.md) waits for a new leader.
  An election takes 1 to 2 s, and a query waits for a third of its deadline.
- **Why it is open.** If only one follower has the entry, no read is provably current before the election. A longer wait takes the time of the query's rounds,
  and a shorter election timeout causes elections on a loaded machine. Neither was built.
  Acknowledging only after a majority has applied an entry would narrow the window, but not close it: if one follower has applied the entry, the other still needs a leader to learn that it committed.
- **Test.** The script `leader_pause_reports_no_quorum.py`. It repeats its pause until one meets an entry in flight; the second did.
