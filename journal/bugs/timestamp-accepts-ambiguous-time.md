# The loader accepted the time `930` in a timestamp

- **Found by** a model that tested the operator's tools.
- **Symptom.** `2024-01-31 930` loaded as 09:30, although the manual refuses a time that may be a number of seconds.
- **Cause.** `ValueReader` checked only `time` columns, and only values without a suffix such as `pm`.
- **Fix.** It refuses a time of three or five digits in `time`, `timestamp` and `timestamptz` columns.
- **Cost.** One more pattern match for each timestamp; not measured.
- **Test.** `ValueReaderTest`.
