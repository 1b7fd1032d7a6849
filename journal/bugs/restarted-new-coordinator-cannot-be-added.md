# A coordinator that restarted while it was no member could not be added

- **Found by** a model, testing independently.
- **Symptom.** A new coordinator restarted during `ADD COORDINATOR`, or a dropped one restarted on its directory. Each addition then ended with `08007` after 2 minutes.
- **Cause.** Ratis leaves such a server in the state `STARTING`, in which it cannot pause its elections. So [`CandidacyGuard`](interrupted-coordinator-addition-cannot-be-repeated.md) failed every message.
- **Fix.** At the first message, the guard starts the server as a follower and pauses it. That takes a private method of Ratis, which the test covers.
- **Rejected.** Skipping the pause in that state. By Ratis's code, the server would still refuse to vote, so a restart during a change between one and two members could leave no quorum.
- **Tests.** `CoordinatorMembershipTest.droppedCoordinatorIsAddedAgainAfterARestartOnItsDirectory`, `restarted_new_coordinator_cannot_be_added.py`.
- **Cost.** None.
