# The loader dropped the offset of a short timestamp

- **Found by** a model, testing independently.
- **Symptom.** `1/3/2024 9:05-05:00` loaded into a `timestamp` column as 9:05.
- **Cause.** The shortcut for values without an offset took any colon at index 16 for that of the seconds.
- **Fix.** It applies only to the whole ISO form.
- **Tests.** The script `loader_drops_offset_of_short_timestamp.py`, and `FileLoaderTest`.
