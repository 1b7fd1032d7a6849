# An argument of EXECUTE lost the trailing spaces of a char

- **Found by** a model, testing independently.
- **Symptom.** `concat($1, '|')` and `$1 LIKE` ignored the spaces of `EXECUTE match_code('ab   ')`.
- **Cause.** The argument was folded to a constant of type `char`, which has no padding. The protocol's parameters are decoded as text, and were right.
- **Fix.** It is evaluated as text with its padding, as a value of a `VALUES` list is.
- **Tests.** The script `char_parameter_loses_trailing_spaces.py`, and `PreparedStatementTest`.
- **Cost.** None.
