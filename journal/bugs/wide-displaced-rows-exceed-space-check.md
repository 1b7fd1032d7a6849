# An update of parents with unusually wide children passed the space check

- **Found by** a model, retesting [the space check](unapplied-batch-blocks-all-queries.md).
- **Symptom.** With 5 MB free on both replicas, an `UPDATE` of 40 customers whose orders have 13 MB of notes was acknowledged. No replica could apply it, so no table could be read.
- **Cause.** A displaced row counted with the mean size in its segment, 1% of its real size here. The earlier fix had noted that as a limit.
- **Fix.** `Segment.estimateCopyBytes` measures the displaced rows in each stream: the bit width of their blocks, and each of their text entries once. The mean stays as a minimum, since it includes the block headers.
- **Test.** `wide_children_exceed_space_check.py`.
- **Cost.** An update of parents reads the block headers and text codes of its descendants once more while it is staged. The time was not measured.
