# Long frames ignored missing rows when few were missing

- **Found by** a model, testing independently.
- **Symptom.** With 2% missing, `avg(amount) OVER (ORDER BY id ROWS 100 PRECEDING)` covered 30% of the time, and `lag` or `nth_value` at an offset of 50 about 50%.
- **Cause.** The chance that one neighbor is missing was compared with the error rate, whatever the offset or the frame's length.
  `first_value`, `last_value`, `GROUPS` frames, and frames such as `UNBOUNDED PRECEDING AND 1 PRECEDING` had the same fault.
- **Fix.** `WindowSpans` counts the positions at which an unseen row changes a result, and the chance grows with them. That alone would give a moving average the bounds of its whole
  window partition. So a `ROWS` frame keeps the seen rows that m unseen rows cannot push out, and allows any value at the other positions; m is the count limit that ranks use.
  `lag` and `lead` take the bounds of the m + 1 rows that can move to their offset.
- **Test.** The script; `WindowCoverageTest`, of which 19 of the first 21 cases failed before; and frames in `CertainClaimTest`.
- **Cost.** Such intervals are wider where under 2.5% is missing. `GROUPS` frames, `nth_value`, `first_value`, `last_value` and offsets that are not constant get the bounds of the whole window partition.
