# A coordinator without a quorum denied an acknowledged privilege

- **Found by** a model, testing independently.
- **Symptom.** It reported `42501` after a `GRANT`, `42883` for a new function, and `22023` for `SET ROLE` to a new role. A client does not retry those.
- **Cause.** Only three SQLSTATEs were turned into `57P03` under an unconfirmed catalog.
- **Fix.** Every error of class 42 but a syntax error is, and so is a failure of `SET ROLE` and an unknown link to a saved query. The message keeps the original one.
- **Tests.** The scripts `cut_off_coordinator_denies_granted_role.py` and `cut_off_coordinator_denies_new_objects.py`.
- **Cost.** Without a quorum, a true denial or a misspelled function is `57P03` too.
