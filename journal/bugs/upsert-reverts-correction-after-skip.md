# An upsert reverted a correction after one `--duplicates skip`

- **Found by** a model, testing an earlier fix.
- **Symptom.** A correction was loaded after `day-1`, which then grew twice. After `--duplicates skip` had loaded the first added file, a plain `--upsert` repeated all of `day-1`, with exit code 0.
- **Cause.** Any later load of `day-1` counted as having overwritten the correction already, even one of only the added files.
- **Fix.** The id of an upsert of every file has the mark `w`, and only such a load counts.
- **Cost.** Ids of 0.4.0 have no mark. If two of its directories were both repeated, the next change of the later one asks for `--duplicates`.
- **Tests.** `ResumePlannerTest`, and `upsert_reverts_correction_after_skip.py`.
