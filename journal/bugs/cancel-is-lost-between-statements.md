# A cancel request was lost between the statements of a script

- **Found by** a model, testing independently.
- **Symptom.** 3 of 8 requests to cancel a message of 150 short transactions were ignored, and the rest committed.
- **Cause.** Each statement cleared the flag, so a request that arrived after a statement's last check had no effect.
- **Fix.** It is cleared only by the first statement after ReadyForQuery or Flush, when the client has all its results.
- **Test.** `cancel_is_lost_between_statements.py`.
