# A fault run saw every partition as down (open)

- **Found by** a model, running the system tests beside two other test runs, at a load average of about 70 on 32 cores.
- **Symptom.** `VerifyCommandTest` wiped one node of three. Two queries were refused in the same millisecond, with 200 of 200 partitions `down`.
- **Cause.** Not established; the history was deleted with the test's directory. Starved heartbeats are suspected. It is not known whether earlier commits do the same.
- **Repeats.** Eight further runs of the unchanged test passed, two on a busy machine and six on a quieter one.
