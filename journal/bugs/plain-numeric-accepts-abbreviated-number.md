# A plain `numeric` column accepted `1.23457E+11`

- **Found by** a model, testing independently.
- **Cause.** `NumberReader` took "has a long encoding" for "is exact", which no longer held once a column could be a `numeric` without a scale.
- **Fix.** The check applies to every type that is not floating-point. An exponent of four digits, or with leading zeros, had bypassed it and the check for rounding in every type.
- **Cost.** Such a file needs `--round`, as it does for `numeric(p,s)`.
- **Tests.** The script `plain_numeric_accepts_abbreviated_number.py`, and `ValueReaderTest`.
