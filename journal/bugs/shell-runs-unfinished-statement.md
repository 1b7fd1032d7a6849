# A backslash command ran the unfinished statement

Found by a model, testing independently.

**Symptom.** `DELETE FROM orders`, then `\d orders` at the continuation prompt, emptied the table.

**Cause.** `ScriptSplitter` treated a command as a semicolon.

**Fix.** The command runs first, and the statement continues. It is discarded if the command fails or quits, or if a
script ends. A comment now also ends at a carriage return, as on the server.

**Test.** `shell_runs_unfinished_statement.py`; `ScriptSplitterTest`; `SqlShellTest`.

**Cost.** A script needs a semicolon before a command.
