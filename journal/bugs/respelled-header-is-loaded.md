# A repeated header in another case or order was loaded as a row

- **Found by** a model, testing independently.
- **Symptom.** Concatenated files for a table of text columns stored the second header, and the rows below it in the wrong columns.
- **Cause.** The check compared each field with the name at its position, exactly.
- **Fix.** It also compares the normalized names, in any order. Headers of single letters are exempt, since `B,A` is a plausible row under `a,b`.
- **Test.** The `Name,ID` case of `FileLoaderTest`.
