# A simple `CASE` drew another `random()` for each `WHEN`

- **Found by** a model, testing independently.
- **Symptom.** `CASE floor(random() * 3) WHEN ...` gave three arms 33%, 22% and 44% of the rows.
- **Cause.** The parser built the operand once for each `WHEN`, and a call's seed belongs to its syntax node. `BETWEEN` did the same.
- **Fix.** All copies of an operand are one node. Each is still built, so that nested copies count toward the limit of expressions; a shared node alone would let
  the hash of a small text take exponential time.
- **Difference.** PostgreSQL evaluates the operand of `BETWEEN` twice, so `random() BETWEEN 0.2 AND 0.4` selects 32% there, and 20% here.
- **Tests.** `simple_case_repeats_random`, the scenario `expressions_are_evaluated_once`, and `RandomTieTest`.
