# The loader accepted a Markdown separator, and mixed date orders

- **Symptom.** The line `|---|---|` below a header became a row of a table of text columns. `13/02/2024` and `01/13/2024` loaded from one file.
- **Cause.** Each value was judged alone. Each of those dates has one reading, but together they show that one is mistyped or that the file has two sources.
- **Fix.** Both are refused with their cause. Only the first record can be a separator, because dashes in later rows often mean missing values.
- **Tests.** `FileLoaderTest.refusesASeparatorBelowTheHeader` and `namesTheCauseAndLoadsNothing`.
