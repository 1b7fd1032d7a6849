# A binary numeric with an invalid scale was stored

- **Found by** a model, testing independently.
- **Symptom.** ADBC 0.11 sends 100.00 as 10000 with the scale -2, which PostgreSQL refuses.
- **Cause.** `BinaryFormat` masked the scale instead of checking it.
- **Fix.** An invalid scale or sign is 22P03.
- **Tests.** `BinaryFormatTest`, and the script `binary_numeric_invalid_scale.py`.
- **Cost.** None.
