# A product list was refused as having a subtotal

Found by a model, testing independently.

**Symptom.** A file with `Colgate Total` in rows 1 and 3, and the ids 100001, 100002, ..., needed `--load-totals`.

**Cause.** The check for a subtotal above its rows accepted a sum of one row, within 0.01%.

**Fix.** A subtotal of one row must equal it, and the next subtotal must match too.

**Test.** `product_named_total_is_refused.py`; `FileLoaderTest.loadsASumThatIsLikelyByChance` and `refusesARowOfTotals`.

**Cost.** A leading subtotal of one row is loaded if the next labeled row is no subtotal.
