# `zone_loss_survivable` counted a node that could not write

- **Found by** a model, testing independently.
- **Symptom.** Three zones had one node each, and one disk was full. The column was true, and after the loss of another zone a batch failed with `40001`.
- **Cause.** `HealthReport` counted every reachable node as a witness and as a second zone.
- **Fix.** It omits the nodes that report a failed write, and `zone_loss_risk` names them.
- **Tests.** `HealthReportTest`, and the script `full_zone_counts_as_survivor.py`.
- **Cost.** The column stays false for up to a minute after space is freed.
