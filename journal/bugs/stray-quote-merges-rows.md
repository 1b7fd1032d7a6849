# Two stray quotes merged the rows between them

- **Found by** a model that loaded files as users save them.
- **Symptom.** In a tab-separated file without quoting, `"Untitled` and a later `Monitor 27"` became one value, and the command succeeded.
- **Cause.** The file is also valid CSV with a value of several lines, and the loader took that reading.
- **Fix.** `StrayQuoteDetector` refuses a value whose first line would end a row, and whose last line would start one, with fields that fit their columns.
  `--quoting` says which reading is meant. This holds for every delimiter, and a quote in the header can no longer enclose rows.
- **Rejected.** Refusing every value of several lines outside comma-separated files would refuse the addresses and notes that spreadsheets save.
- **Cost.** A value of several lines needs `--quoting standard` in a file of one column, or if its lines have just the delimiters of a row of text columns.
- **Tests.** `stray_quote_merges_rows.py` and `FileLoaderTest`.
