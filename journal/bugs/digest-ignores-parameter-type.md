# An equal number of another type passed as a resend

- **Found by** a model, testing independently.
- **Symptom.** `SET price = $1 / 2` commits with the integer 1. The correction with the numeric 1, under the same batch id, got the NOTICE of a resend.
- **Cause.** The digests covered only the text of a parameter's value.
- **Fix.** They also cover a declared `numeric` or floating-point type. Inferred types and integer widths do not count, since they can differ in a true resend.
- **Cost.** A resend through a driver that declares other types gets `23505`. `0` and `-0`, which are equal in SQL, were left as they are.
- **Test.** `ResendTest.distinguishesEqualNumbersOfDifferentDeclaredTypes`.
- **Follow-up.** A second model found that the first fix refused resends of ids from earlier builds of format 3. Their digest omits the types (`ContentDigestTest`).
