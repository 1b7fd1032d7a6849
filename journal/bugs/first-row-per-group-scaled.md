# Totals of the latest row of each product never covered

Found by a model, testing independently.

## How it showed

`count(*)` over `DISTINCT ON (product_id)` was `1010 [1003, 1016]` for a true 1,000 with 1% missing.

## Cause

The bound of a rank ignored an unseen predecessor that is rare for one row. Among 1,000 first rows some always have one, so the rows that passed the filter were not all
first rows, and scaling them added the missing ones a second time. The same held for `max(...) OVER` and `count(*) OVER`, and for a window above a window.

## Fix

Under an aggregate or window, every row may have an unseen neighbor unless that is unlikely for all of them together. `WindowDeviations` limits how many rows can change, from the
constants with which the query compares the rank, and a join with a unique certain input keeps that limit. The estimate scales only the window partitions in which the filter rejects no row.

Taking the replaced rows to resemble the counted ones was rejected on paper: a count of latest rows with a status that is rare among them, but common among earlier rows, consists mostly of wrong rows.
That query covered 1.7%.

At first only a filter got these weights, so `count(*) FILTER (WHERE position = 1)` was 1,013 for a true 500 at 50%, and 1,000 rows that tied at rank 1 were estimated as 486. Now any comparison of a rank
with a constant gets them, later rows make up the difference, and ties beyond the limit are scaled (`WindowCoverageTest`). [A comparison with a maximum](rows-at-group-maximum-scaled.md) is still scaled.

## Test

`first_row_per_group_scaled.py`, and `first_rows.sql` in `CoverageSweepTest`.

## Cost

A total of the latest of 8 rows of 500 products is ±2.8% at 99.5% and ±33% at 90%. A percentile or extreme of such rows spans all their values.
The coordinator groups the window's input once more.
