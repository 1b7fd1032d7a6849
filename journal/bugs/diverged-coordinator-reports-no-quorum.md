# A write through an intact coordinator got 57P03 after the others were restored

- **Found by** a model, reading the code.
- **Symptom.** The restored majority answered `55000`, but the coordinator with the complete log said only that it had no quorum.
- **Cause.** It refuses their log, and so never received the record of the rollback.
- **Fix.** The replies to quorum reads carry that record, and a failed read reports it. If the others have no such record, `57P03` stays right, since they accept the write.
- **Tests.** `DivergedLogTest`.
