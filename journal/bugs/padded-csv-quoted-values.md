# Padded CSV files lost quoted spaces and NULLs

Found by a model, testing independently.

**Symptom.** With `id, note` as the header, `""` became NULL and `N/A` under `--null N/A` stayed text.

**Cause.** The padding was removed after the quotes and the NULL text had been handled.

**Fix.** `CsvSplitter` removes it, outside quotes only.

**Test.** `padded_csv_quoted_values.py`; `FileLoaderTest.removesPaddingOnlyOutsideQuotes`.

**Cost.** None.
