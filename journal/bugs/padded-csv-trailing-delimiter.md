# A padded file with a final delimiter kept its padding

- **Found by** a model, testing independently.
- **Symptom.** Under the header `| id | name |`, text was stored with its spaces.
- **Cause.** `FileHeader.detectPadding` expected spaces also in the empty name after the last delimiter.
- **Fix.** Empty names at the ends of the line do not count.
- **Test.** `FileLoaderTest.removesPaddingIfLinesEndWithADelimiter`, and `padded_csv_trailing_delimiter.py`.
- **Follow-up.** A second model found that the first fix missed `id, name,,` and broke `, name`. `FileLoaderTest.removesPaddingBeforeUnnamedColumns` covers the former.
