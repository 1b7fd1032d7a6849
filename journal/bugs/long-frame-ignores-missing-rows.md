# Long frames ignore missing rows when few are missing (open)

- **Found by** a model, testing independently.
- **Symptom.** With 2% missing, `avg(amount) OVER (ORDER BY id ROWS 100 PRECEDING)` covers 30% of the time, and `lag` or `nth_value` at an offset of 50 about 50%.
- **Cause.** `WindowDeviations.countDeviations` and `Frequency.isSparse` compare the chance that one neighbor is missing with the error rate, whatever the offset or the frame's length.
  `WindowBounder.boundAggregate` and `hasTrueNeighbors` rely on that.
- **Why it is open.** Not attempted. The chance must grow with the number of rows that the function spans.
- **Test.** The script, which is expected to fail.
