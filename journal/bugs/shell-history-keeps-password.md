# The shell's history kept a password after a backslash command

- **Found by** a model, testing independently.
- **Symptom.** After `ALTER ROLE r PASSWORD`, a line `\d` and then the literal, the literal was in the history file.
- **Cause.** The filter saw only the latest input, and a backslash command ends one.
- **Fix.** It also sees the unfinished statement that the input continues. It costs nothing.
- **Test.** The shell's test `completesRecallsAndCancelsOnATerminal`.
