# A row of totals was loaded unless it had a label and came last

Found by a model, testing independently.

**Symptom.** The sum was doubled.

**Cause.** `TotalRowDetector` compared a row only with the rows above it, and needed a known word.

**Fix.** At the end of the file it also compares labeled rows with all others, and the first and last rows without a
label. It allows for the rounding of the terms.

**What was tried.** Any sum is too weak a sign: the rows 100, 200, 300 have one.

**Test.** `total_row_first.py`; `FileLoaderTest.refusesARowOfTotals` and `loadsASumThatIsLikelyByChance`.

**Cost.** Data that looks like a total needs `--load-totals`. An unlabeled total of two rows, of a whole number below
20, or in the middle of a file still loads.
