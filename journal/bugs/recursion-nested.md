# A recursion inside a recursive step saw no outer rows

- **Found by** a model, testing independently.
- **Symptom.** Depths were 0, 0, 0, 0 instead of 0, 1, 2, 3.
- **Cause.** The inner recursion ran when the step was bound, over the empty placeholder of the outer one.
- **Fix.** A step whose binding runs a recursion is bound again for each iteration.
- **Tests.** `recursive.test`, and the script `recursion_nested.py`.
- **Cost.** One binding for each such iteration.
