# One coordinator could count twice toward a quorum

- **Found by** a model that read `CoordinatorLocator`.
- **Symptom.** If a coordinator moved to an unlisted address that another one had announced before, both indexes led to one process. Its position then counted for both.
- **Cause.** A reply counted for the index to which its request was sent, whichever process had answered.
- **Fix.** A coordinator refuses a read of its position, and any Raft call, that is addressed to another index.
- **Rejected.** Refusing the second announcement. The process answers at that address before it announces it.
- **Test.** `CoordinatorIdentityTest.processAtTheAddressOfTwoIndexesCountsOnce`, which gives several indexes one address. Without the fix, one process reported a position for four indexes.
  Its read and write still failed, after a restart of all coordinators, so neither a false quorum nor the need for the check of Raft calls was shown.
- **Cost.** One field in `ReadPosition`.
