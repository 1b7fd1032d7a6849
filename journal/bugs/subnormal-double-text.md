# The least doubles were written with two digits

- **Found by** a model, testing independently.
- **Symptom.** 5e-324 was written 4.9e-324.
- **Cause.** `Double.toString` has at least two digits.
- **Fix.** A subnormal value gets one digit if that reads back.
- **Tests.** `postgres_semantics.test`, and the script `subnormal_double_text.py`.
- **Cost.** None.
