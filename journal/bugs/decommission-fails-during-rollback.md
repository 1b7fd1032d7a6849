# `DECOMMISSION NODE` failed while a rollback was recorded

- **Found by** a model, reading the code.
- **Symptom.** A node had reported a version that the log lacked, and was then destroyed. `ACCEPT METADATA` fails until such a node is decommissioned, and `DECOMMISSION NODE` failed with `55000` too.
- **Cause.** The statement shared two checks with writes, which refuse a log with a rollback.
- **Fix.** It marks the node, and its notice says that `ACCEPT METADATA` is still needed. It changes no version, so the log does not come to resemble the lost one.
- **Test.** `DivergedLogTest.decommissionOfTheNodeWithALaterVersionAllowsTheAcceptance`
- **Cost.** None.
