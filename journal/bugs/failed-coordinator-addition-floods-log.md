# A failed addition of a coordinator never ended, and flooded the log

- **Found by** a model, testing independently.
- **Symptom.** The new coordinator crashed while it received the snapshot. The leader logged about 1 MB a second, and no other change of the members returned.
- **Cause.** Ratis checks a new member's progress only after that member's replies, or when the leader is idle. It also repeats a failed snapshot transfer without a pause. Both were confirmed in its source.
- **Fix.** `TransportRpcType` triggers that check every second, so the addition is abandoned after 6 s without a reply. That also covers a crash after the snapshot. A failed transfer is repeated after a second, also to an existing member.
- **Test.** `failed_coordinator_addition_floods_log.py`, which measured 434 bytes of log a second.
- **Cost.** A coordinator that needs a snapshot gets it up to a second later.
- **Skips.** The script ends the new coordinator at its first `mkdir`, and was skipped in 2 of 5 runs on a busy machine. `strace` showed that each spool file, also those of the load warm-up, called `mkdir` on the existing directory. `SpoolFile` now creates it only if it is absent.
