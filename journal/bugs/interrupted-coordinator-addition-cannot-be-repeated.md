# A short cut during `ADD COORDINATOR` stopped the new one's Raft server

- **Found by** a model, testing independently.
- **Symptom.** Every repetition failed with `55000` until the new process was restarted.
- **Cause.** The snapshot's members lack the new coordinator. At its election timeout, Ratis closes the server of a candidate that is no member.
- **Fix.** `CandidacyGuard` pauses its elections while its log does not list it, and before each message that may change the members.
- **Test.** `interrupted_coordinator_addition_cannot_be_repeated.py`
- **Cost.** None.
