# Two references to a window with a ROWS frame read different rows

- **Found by** a model, testing independently.
- **Symptom.** A self-join on `count(*) OVER (ORDER BY date ROWS ...)` lost rows, in 38 of 40 runs.
- **Cause.** `count`, `min` and `max` were listed as independent of ties whatever their frame. `OrderDependence` now considers the frame.
- **Fix and cost.** See [window-total-ties](window-total-ties.md).
- **Tests.** `RandomTieTest`, and the script `with_rows_frame_ties.py`.
