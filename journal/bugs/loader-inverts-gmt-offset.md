# The loader read GMT+01:00 as west of Greenwich

- **Found by** a model, testing independently.
- **Symptom.** `10:00:00 GMT+01:00` was stored as 11:00 UTC, and `10:00 CST` with `--time-zone Asia/Shanghai` as US Central time.
- **Cause.** The loader parses values by PostgreSQL's rules, and checked this ambiguity only in its option.
- **Fix.** It refuses a nonzero offset after `GMT` or `UTC`, and an abbreviation that `--time-zone` uses with another offset. SQL and `COPY` keep PostgreSQL's reading.
- **Tests.** `loader_inverts_gmt_offset.py`, `ValueReaderTest`.
