# A rolling change of the coordinators' addresses stopped writes

- **Found by** a model, testing independently.
- **Symptom.** While the second coordinator restarted, both running ones failed writes with `57P03`.
- **Cause.** Each reached the others only by its own list, so the two lists formed two groups.
- **Fix.** `CoordinatorLocator` stores the addresses. A coordinator whose list has changed tries the stored address where the listed one does not respond, and announces its own.
  The receiver refuses that while another process responds under the sender's id, so a copy of a directory does not replace a running coordinator.
- **Limit.** A copy with another list and the same cluster key cannot be told from a move while the original is down. The manual says to delete the file from such a copy. A copied local cluster gets a new key.
- **Tests.** Two cases of `CoordinatorMembershipTest`, and `address_change_interrupts_writes.py`.
- **Cost.** One small file. Addresses that form a permutation of the previous ones are not bridged.
