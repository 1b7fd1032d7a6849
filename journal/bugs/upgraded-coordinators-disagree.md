# Coordinators that 0.4.0 had made disagree formed a quorum

- **Found by** a model, reading the code.
- **Symptom.** Of three Raft servers, two had a snapshot that covered [a refused rename](upgrade-replays-refused-rename.md), and the third performed it. All three passed the quorum read that an exact answer needs.
- **Cause.** A quorum read compares logs, and assumed that equal logs give equal states.
- **Fix.** At one entry of the log, each coordinator stores a fingerprint of its versions, content ids and names. Coordinators with different ones refuse each other's reads and Raft messages, so the minority has no quorum and cannot lead.
  An empty coordinator now begins with the leader's snapshot, and so does not replay what that snapshot covers.
- **What it does not do.** It does not decide which state is right. The nodes refuse a majority that lacks a version which they have stored, as after a restore.
- **Failed attempts.** A script on the real releases did not reach the trigger. After `PURGE`, the lagging coordinator got the snapshot, and 2,048 entries took too long on the test machine.
- **Test.** `DisagreeingCoordinatorTest`
- **Cost.** A command and a snapshot field of format 5. The first start after the upgrade needs a leader before it answers exactly.
