# A lateral reference inside a recursion failed with XX000

- **Found by** a model, testing independently.
- **Symptom.** `FROM r, generate_series(1, r.n)` gave an internal error.
- **Cause.** `Plans.getFreeVariables` counted a right input's references to the left input as free, so they became outer keys.
- **Fix.** A join binds them.
- **Tests.** `recursive.test`, and the script `recursion_lateral.py`.
- **Cost.** None.
