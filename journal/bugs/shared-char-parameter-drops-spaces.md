# A parameter for a `char` and a `text` column lost its trailing spaces

- **Found by** a model, reading the code.
- **Symptom.** `UPDATE t SET char_column = $1, text_column = $1` read the parameter as `char` for both. PostgreSQL gives `42P08`.
- **Cause.** [The check of shared parameters](shared-parameter-takes-first-type.md) allowed all pairs of string types.
- **Fix.** A parameter inferred as `char` is `42P08` for any other column type.
- **A wrong first version.** It used `TypeKind.isText`, which includes `char`.
- **Test.** `BinderTest`.
