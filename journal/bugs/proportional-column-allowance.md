# The allowance for a product of columns missed a large customer

Found by a model, testing independently.

## How it showed

With half missing, `sum(quantity * cost)` and `sum(cost / price)` covered 55% and 50% when one account had the largest quantity and cost at a token price.

## Cause

The largest missing contribution to a product was estimated from a stored column with a similar mean, and a quotient was assumed to be at most 3 per row. Nothing established either premise.

## Fix

Both estimates are removed; the allowance uses the bound that the manifest proves. A better guess, the product of the two largest sums over the row count, was rejected on paper: it covers this account,
but not one with five such lines among ordinary ones.

## Test

`proportional_column_allowance.py`, and `hidden_products.sql` in `CoverageSweepTest`. The module's test required the estimated width, a median of 30%, and first got a limit of 150%. A second model found that too weak: the half-width is 4% with the customer and 117% without, so the median depended on a few draws.
The test now requires in every draw without the customer an upper margin within 4% of the proven bound, and in every other a half-width under 5%.

## Cost

None at 99.9%. Half-widths at 50% of 2 million lines (`sweep-coverage pricing --lines 2000000 --batches 4 --partitions 1000 --heavy-keys 2 --percents 50,99.9 --draws 6 --seed 153 --all`):

| Query | Before | After |
|---|---:|---:|
| `overall_margin` | 1.0% | 16% |
| `discount_cost` | 3.1% | 11% |
| `category_region_margin` | 6.7% | 104% |
| `promotion_lift` | 8.1% | 78% |
| `category_margin_rate` | 39% | 493% |
| `realized_price` | 85% | 2,320% |

Of the 59 queries, 18 instead of 21 are within ±5% there.
