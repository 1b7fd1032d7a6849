# A `bpchar` parameter or literal lost its trailing spaces

- **Found by** a model, reading the code; another confirmed it against PostgreSQL.
- **Symptom.** With the value `'a  '`, `$1::bpchar LIKE 'a'` was true, and `concat`, `format` and `octet_length` saw one character. So did `concat(coalesce(code, 'a  '))` of a `char(n)` column.
- **Cause.** A `char` value is held without padding, which its length restores. These constants have no length, and were trimmed when they were parsed.
- **Fix.** Such a constant is bound as a cast of its text, from which `Coercer.formatValue` already reads the spaces. Batch digests still cover the trimmed parameter, so that a resend matches a stored one.
- **Test.** `PreparedStatementTest.keepsTrailingSpacesOfCharConstant`.
