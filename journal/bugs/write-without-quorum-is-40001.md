# A write without a quorum got 40001

- **Found by** a model, testing a fix.
- **Symptom.** With two of three coordinators paused, an `INSERT` through the third got `40001`, which tells a client to repeat it there.
- **Cause.** The new refusal of [an unconfirmed state](insert-without-quorum-is-acknowledged.md) used the code of a conflict.
- **Fix.** It is `57P03`, which tells a client to use another coordinator.
- **Test.** `write_without_quorum_is_40001.py`.
