# A private function's result was published through an argument of EXECUTE

- **Found by** a model, testing the fix of the [automatic grant](copy-through-temporary-table-is-public.md).
- **Symptom.** `EXECUTE insert(finance.rate())` filled a temporary table, whose copy in `public` was granted to every role. The script's other trigger, a temporary view, was fixed earlier.
- **Cause.** The arguments are bound before the statement, and only their values reached it. The commit did not check their privileges again either.
- **Fix.** The statement's binder also gets what the arguments required. It is confidential unless `PUBLIC` satisfies all of that.
- **Tests.** `temporary_view_publishes_private_function.py`, `commit_checks_execute_arguments.test`.
- **Cost.** None.
