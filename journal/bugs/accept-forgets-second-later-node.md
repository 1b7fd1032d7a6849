# `ACCEPT METADATA` forgot all but the first node with a later version

- **Found by** a model, testing independently.
- **Symptom.** Two nodes contradicted a restored log. The one that the error named was emptied, and the other was down. The statement succeeded, and an exact count was 100 instead of 200.
- **Cause.** The log recorded only the first contradiction.
- **Fix.** It records each such node, and the statement fails while any of them is down.
- **Tests.** `WitnessTest`, `accept_forgets_second_later_node.py`.
- **Cost.** One log entry for each such node, and a field of format 5.
