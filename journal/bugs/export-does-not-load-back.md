# An export with a long value did not load back

Found by a model, testing independently.

**Symptom.** A value of 800,000 characters, half of them line breaks, failed with `54000` in the text format, and
600,000 emoji did in every format.

**Cause.** The field limit counted escaped text and UTF-16 units.

**Fix.** It counts the code points of the value.

**Test.** `export_does_not_load_back.py`; `CopyParserTest.limitsTheCodePointsOfAField`.

**Cost.** None. `INSERT` still accepts a longer value, which COPY then refuses.
