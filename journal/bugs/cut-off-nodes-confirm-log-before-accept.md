# Nodes that were cut off during `ACCEPT METADATA` confirmed an earlier log

- **Found by** a model, reading the code. It had been listed as unfixable.
- **Symptom.** Three of five nodes were cut off, the operator accepted the log, and a batch was acknowledged. The coordinator then started from an earlier copy with only those three, and an exact count was 1 instead of 2.
- **Cause.** A process stayed [verified](restored-nodes-confirm-stale-log.md#verified-processes) for as long as it ran. It cannot tell a cut from an outage of the coordinators.
- **Fix.** A verification is a lease of a minute, which coordinators with a quorum renew every 10 s. While most witnesses are absent, `ACCEPT METADATA` waits until their leases have ended, and so does `DECOMMISSION NODE` on an unconfirmed log.
  The time since an unconfirmed coordinator's start counts toward that minute.
- **Limit.** The statement takes a node that it cannot reach to be cut off from the other coordinators too. One that they reach learns the accepted version from them, unless it is cut off in that very minute.
- **Tests.** Two cases of `WitnessTest` cover the lease. A script on real processes, which takes over a minute, showed the symptom and passed after the fix.
- **Cost.** If most coordinators are down for more than 45 to 60 s and then restart, every node must report, or an operator must act. Those two statements can take a minute. One more request for each node every 10 s.
