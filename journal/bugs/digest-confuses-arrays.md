# Different array parameters had one batch digest

- **Found by** a model, reading the code.
- **Symptom.** `{a,b}` and `{"a, b"}` had one digest, so a batch with the second counted as a resend of the first, instead of `23505`.
- **Cause.** [The fix for scalars](digest-confuses-parameters.md) left `List.toString()` for arrays, in the row digest and in the request digest.
- **Fix.** Both use `StatementText.formatValue`, which gives each element its length. Digests of scalars, and those of formats 1 and 2, are unchanged.
- **Tests.** `ResendTest`, `ContentDigestTest`.
