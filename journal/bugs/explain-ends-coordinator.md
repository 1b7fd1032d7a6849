# One EXPLAIN ended the coordinator

- **Found by** a model, testing a fix.
- **Symptom.** `EXPLAIN` of 150 columns, each with a constant of a million characters, ended a coordinator of 1 GiB. Without `EXPLAIN` the query got `54000`.
- **Cause.** The plan's text was formatted and copied on the session's thread, uncharged and outside the heap guard.
- **Fix.** The later [memory fixes](wide-text-join-kills-nodes.md) (9d29a4a0 and 490eca80) make it `54000`. Which of their changes does so was not isolated.
- **Test.** The script.
