# A view of 0.4.0 that fails with 0A000 or 3F000 could not be replaced

- **Found by** a model, retesting [the first fix](invalid-earlier-view-blocks-replacement.md).
- **Symptom.** `CREATE OR REPLACE VIEW` over private tables failed with the error of the old text, here `random()` under a correlated subquery.
- **Cause.** The first fix took only errors of class 42 for an invalid text.
- **Fix.** Every error counts, except those that do not depend on the text: a lack of resources (class 53) and a cancellation (57).
- **Test.** `unsupported_earlier_view_blocks_replacement.py`.
