# HEADER match accepted swapped columns

Found by a model, testing independently.

**Symptom.** The values of "margin $" and "margin %" were stored in each other's column.

**Cause.** Names were compared without punctuation.

**Fix.** They are compared as written if two columns would otherwise have the same name.

**Test.** `header_match_accepts_swapped_columns.py`; `CopyParserTest.tellsApartNamesThatDifferOnlyInPunctuation`.

**Cost.** None.
