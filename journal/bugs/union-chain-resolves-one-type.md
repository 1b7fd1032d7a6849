# A chain of UNIONs resolved one type for all operands

- **Found by** a model, reading the code.
- **Symptom.** `'2024-01-01 10:00'`, a date and a timestamp kept the time, which PostgreSQL drops. An integer, a `real` and a `double precision` skipped the `real`. Two untyped literals before a `char` lost trailing spaces.
- **Cause.** The parser flattens a chain, and each operand was converted directly to the final type.
- **Fix.** `Coercer.unifyTypesPairwise`. Two leading untyped operands before a number, as in `NULL`, `NULL`, `1`, stay accepted, although PostgreSQL refuses them: stored views may have them.
- **Test.** `dialect.test`.
