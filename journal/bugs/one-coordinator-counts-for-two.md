# One coordinator could count twice toward a quorum

- **Found by** a model that read `CoordinatorLocator`.
- **Symptom.** If a coordinator moved to an unlisted address that another one had announced before, both indexes led to one process. Two of five coordinators then confirmed reads.
- **Cause.** A reply counted for the index to which its request was sent, whichever process had answered.
- **Fix.** A coordinator refuses a read of its position, and any Raft call, that is addressed to another index.
- **Rejected.** Refusing the second announcement. The process answers at that address before it announces it.
- **Test.** `CoordinatorIdentityTest.processAtTheAddressOfTwoIndexesCountsOnce`, which gives several indexes one address. It was not reproduced with separate processes.
- **Cost.** One field in `ReadPosition`.
