# Narrowing the allowance for unseen customers

## Problem

With half of 4,000 partitions, the median pricing query's interval was 2.6 to 3.0 times its true error, against a target of 1.5. The queries near 1 were those
with many groups or with one row per customer, where the allowance for the largest missing customers vanishes. So that term was the excess, and not the variance.

## Changes, each measured on top of the last

Seed 5. The first column is 20 million lines in 4,000 partitions with 20 draws, on the 50 to 53 queries that are quick to repeat. The second is 100 million lines in 8 partitions with 6 draws, on 57.

| Change | Median ratio at half | At a quarter of the buckets |
|---|---:|---:|
| Before, all 59 queries | 2.62 | 208 |
| [A split key is many families](split-key-families.md), and measured families in the test warehouse | 1.99 | 10.7 |
| A customer adds 1 to a count of customers or of first orders, and its gaps telescope | 1.69 | 8.2 |
| One combined miss rate | 1.39 | 6.3 |

The second change is all proofs. A distinct count had been allowed the customer's *line* count; `category_buyers` went from 3.4 to 1.0. `category_affinity` had been allowed the square of
that count. The range of the line numbers took it from 863 to 21, and their sum, which the manifest already had, from 13 to 2.2.

The third replaced a fixed 2% per side, on top of the 2.5% of sampling, by a limit of 4.1% on both together. The worst case is no worse than before, but a margin that is wide
anyway now counts the sampling misses that it saves. A share of 1/32 falls just below one of its levels, which flatters exactly half: at 45% the change gave 1.83 to 1.51, and at 60% 1.70 to 1.43.

## What honesty costs

The remaining excess is real risk. If the n largest missing customers bought only one week's product, the sample and the manifest would look the same. `b2b_dominates_product.sql` is that case. A group with a small share
of the rows therefore stays wide, the more so for a mean or a slope, whose true error is small. The allowance grows like 1/p for an included share p and the true error like 1/√p, so the ratio is 3.5, 5.9 and 7.9 with 3/4, 1/4 and 1/16 of the buckets.

| Not built | Why |
|---|---|
| Report whether the largest customer's bucket was read | At a quarter it usually was not, and the next largest is nearly as large. |
| Always read the largest customers | It needs storage of their own. With this Zipf tail, 800 of them would gain about 16 times. It is the next thing to try. |
| Measure, per large customer, how far its rows differ from everyone's | About 20 times narrower on paper, but only because generated customers are all alike. Real ones have a home store. |
| Take an unseen customer's values from the seen rows | It fails for a customer with a contract price. |

## Each query

Half-widths are in percent. The 4,000-partition figures use seed 8, which no change was tuned on, and their ratios before use seed 5. A dash is a true error of zero or an open interval.

| Query | 99.9% | Ratio | 50% | Ratio | Before | A quarter of the buckets | Ratio | Before |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| `discount_cost` | 0.013 | 1.9 | 0.5 | 1.8 | 3.6 | 1.8 | 7.4 | 220 |
| `discount_summary` | 0.017 | 1.5 | 0.43 | 1.1 | 2.2 | 2.3 | 3.5 | 75 |
| `period_revenue` | 0.031 | 0.89 | 0.72 | 1.5 | 1.8 | 1.9 | 5.3 | 150 |
| `monthly_segment_revenue` | 0.15 | 1.4 | 3.9 | 1.1 | 1 | 3.3 | 1.8 | 29 |
| `category_region_margin` | 0.044 | 1.6 | 1.2 | 1.4 | 2.3 | 3.4 | 4.6 | 140 |
| `category_margin_rate` | 0.031 | 1.9 | 6.2 | 14 | 35 | 24 | 100 | 2,300 |
| `product_revenue` | 0.053 | 0.44 | 47 | 1.2 | 1.2 |  |  |  |
| `top_products` | 0.11 | 2.9 | 14 | 7 | 8.7 | 18 | 28 | 840 |
| `top_stores` | 0.13 | 1.7 | 3.6 | 1.5 | 1.5 | 4.3 | 3.2 | 88 |
| `deep_discount_brands` | 0.052 | 1.4 | 1.4 | 1.2 | 1.2 | 2.2 | 2.9 | 58 |
| `realized_price` | 0.12 | 1.7 | 7.2 | 3.9 | 6 | 21 | 17 | 410 |
| `promoted_share` | 0.059 | 1.9 | 1.5 | 1.6 | 3.4 | 5.5 | 12 | 270 |
| `promotion_lift` | 0.024 | 1.7 | 1.1 | 1.9 | 4.7 | 4.8 | 12 | 360 |
| `price_bands` | 0.0062 | 1.9 | 0.23 | 1.4 | 2.7 | 1.2 | 2.8 | 51 |
| `weekday_demand` | 0.042 | 1.3 | 1.2 | 1.3 | 1.9 | 4.5 | 6.3 | 170 |
| `weekly_product_price` | 0.29 | 1.5 | 500 | 400 | 540 | 1,500 | 1,600 | 11,000 |
| `daily_orders` | 0.14 | 1.2 | 3.8 | 1.2 | 1.6 | 9.1 | 4.7 | 130 |
| `guest_revenue` | 0.053 | 1.6 | 1.3 | 1.3 | 1.7 | 4.8 | 8.6 | 240 |
| `loyalty_discount` | 0.093 | 1.9 | 6.3 | 5.4 | 9.6 | 25 | 33 | 680 |
| `rare_segment_revenue` | 0.53 | 1.3 | 76 | 3.8 | 9.1 | 240 | 19 | 480 |
| `discount_range` | 0.012 | 1.8 | 0.21 | 1.2 | 2.2 | 0.85 | 12 | 310 |
| `below_cost_sales` | 0.078 | 1.4 | 41 | 6.9 | 15 | 130 | 43 | 1,100 |
| `year_over_year` | 0.032 | 1.5 | 0.86 | 1.1 | 2.1 | 2.2 | 4.2 | 93 |
| `refund_reasons` | 0.12 | 1.5 | 3 | 1.1 | 1.1 | 3 | 1.5 | 160 |
| `signup_cohorts` | 0.12 | 1.4 | 2.7 | 1.1 | 1.1 | 2.8 | 1.4 | 18 |
| `store_category_revenue` | 0.26 | 1.3 | 6.1 | 1 | 0.98 | 6.2 | 1.3 | 6.5 |
| `high_spenders` | 0.05 | 1.1 | 1.5 | 1 | 0.82 | 1.5 | 1.5 | 1.6 |
| `basket_size` | 0.013 | 1.6 | 0.27 | 1 | 1.4 | 0.91 | 7.5 | 190 |
| `category_buyers` | 0.024 | 1 | 0.74 | 0.99 | 4.7 | 0.58 | 1.2 | 250 |
| `promoted_orders` | 0.013 | 1.2 | 0.32 | 1.1 | 1.4 | 0.95 | 2.8 | 70 |
| `lapsed_customers` | 0.044 | 1.1 | 1.3 | 0.95 | 1.2 | 0.85 | 1.5 | 1.6 |
| `above_average_lines` | 0.019 | 1.4 | 0.39 | 1.3 | 1.8 | 1.3 | 2.6 | 59 |
| `return_rate` | 0.057 | 1.3 | 1.4 | 1.1 | 1.2 | 1.3 | 1.8 | 180 |
| `median_line` | 0.2 | 3.5 | 6.6 | 10 | 14 | 16 | 24 | 64,000 |
| `category_share` | 0.055 | 1.8 | 1.7 | 2.4 | 4.3 | 5 | 12 | 230 |
| `discount_elasticity` | 0.043 | 2 | 1.6 | 1.6 | 4.4 | 6.5 | 11 | 300 |
| `revenue_by_text_expression` | 0.055 | 0.87 | 1.7 | 1.1 | 1.2 | 3.5 | 2.6 | 50 |
| `buyers_by_category` | 0.011 | 1.1 | 0.32 | 1 | 1.8 | 0.29 | 2.1 | 240 |
| `monthly_buyers` | 0.02 | 1.1 | 0.61 | 1 | 1.6 | 0.51 | 1.2 | 77 |
| `products_by_store` | 0.23 | 0.92 | 14 | 1.4 | 1.4 | 33 | 1.6 | 17 |
| `promotion_share_bands` | 0.043 | 1.3 | 1.1 | 1.1 | 2.6 | 1.1 | 1.4 | 210 |
| `orders_above_own_average` | 0.048 | 5.7 | 3.2 | 8.8 | 7.6 | 4.8 | 14 | 350 |
| `days_between_orders` | 0.073 | 3.1 | 7 | 15 | 18 | 8.7 | 17 | 590 |
| `first_order_channel` | 0.035 | 1.9 | 1.1 | 2.4 | 7 | 0.96 | 2.5 | 610 |
| `repurchase_price_ratio` | 1.3 | 6,400 | 3,800 | 150,000 | 160,000 | 12,000 | 380,000 | 2,700,000 |
| `cohort_retention` | 0.013 | 1 | 0.98 | 3 | 8.8 | 0.37 | 1.9 | 200 |
| `category_affinity` | 0.069 | 1.3 | 2.2 | 1.4 | 1,500 | 6.1 | 5.9 | 16,000,000 |
| `price_percentile` | 0.14 | 2.5 | 1.7 | 7.6 | 6.2 | 2.2 | 13 | 3,900 |
| `median_basket` | 0.026 | 5 | 1.1 | 3 | 3.4 | 1.4 | 11 | 170 |
| `category_elasticity` | 5.5 | 13 | 610 | 37 | – |  |  |  |
| `top_customers` | 0.87 | 1.3 | 94 | 4.5 | 7 | open | 15 | 420 |
| `overall_margin` | 0.0046 | 2.9 | 0.14 | 2 | 2.4 | 0.41 | 8.9 | 280 |
| `two_distinct_counts` | 0.0077 | 1.2 | 1.2 | 1 | 2.5 | 0.26 | 1.1 | 130 |
| `returning_share` | 0.035 | 1 | 1 | 1 | 2.5 | 0.93 | 1.1 | 280 |
| `never_returned` | 0.04 | 1.3 | 1.2 | 1 | 1 | 0.97 | 1.2 | 1.3 |
| `dearest_line_last_week` | 0.18 | 1.4 | 15 | 4.4 | 9.3 | 64 | 29 | 720 |
| `line_price_spread` | 3.6 | 3.2 | 16,000 | 42,000 | 300,000 | 46,000 | 150,000 | 2,700,000 |
| `abc_classes` | 0.12 | 26 | 19 | 36 | 8.9 | 11 | 20 | 77 |
| `best_day_by_category` | 0.35 | 19 | 16 | 25 | 15 | 13 | 14 | 18 |

The first four columns were measured again at 3a963d28, with the allowance for [correlated errors](correlated-errors.md); no bound is open.

## Three queries that a sample of buckets cannot answer

20 million lines in 8 partitions, 10 draws, seed 1, before that allowance. The rows of the split keys were read completely, as the nodes try to do.

| Half-width and true error, % | 30% | 50% | 90% |
|---|---:|---:|---:|
| `category_elasticity` | 1,650 and 25 | 710 and 17 | 66 and 9.4 |
| `line_price_spread` | 210,000 and 12 | 110,000 and 11 | 25,000 and 4.1 |
| `repurchase_price_ratio` | 22 and 0.009 | 15 and 0.003 | 4.6 and 0.001 |

The first two have slopes near zero, so their true errors are about 5% or more. The spread must also allow for one row that sells the cheapest product at the highest price,
which would dominate it. Assuming a quotient of 3 in the other rows of a square would gain about 6 times by my estimate, so I left it.

The third is all allowance for the largest customers, which shrinks with the square root of the data. If the split keys' rows are sampled too, it is thousands of percent.
Two bounds for that case were designed and not built. The true pairs of neighbors are a share p of the seen pairs, so their mean lies between the means of the lowest and the highest such share.
Or an unseen neighbor lies outside the range of k seen ones with probability 2/(k + 1). Both leave the orders from before the split, which are missing together and may have any price:
2,500 lines with a ratio of up to 1,000 are about ±250% by themselves.

## A second narrowing

The median ratio at half was 1.39 on seed 8, but 1.52 on seed 103. With 100 draws of the queries near the median it was 1.56 on seed 104 and about 1.7 on seed 103, so the target had been met by luck.

| Change | Queries that it moved, at half (seed 103, 100 draws) |
|---|---|
| A rank by known values under an aggregate is no selection. The first orders of the split keys had lowered the error rate of every customer. | `first_order_channel` 2.0 to under 1.25 |
| A distinct count of split keys is at most their number, also where their group is uncertain | `cohort_retention` 3.2 to under 1.25 |
| The weights and rates of the combined miss rate step by √2, not 2; each of the first ranks has its own size | `promoted_share` 2.1 to 1.8, `discount_elasticity` 1.9 to 1.6, `category_affinity` 1.5 to 1.3 |

They were measured together, on queries that only one of the first two affects. With [the wider terms](few-customers.md) of the same day, new seeds gave:

| Seed | Commit | Median ratio at half | Within ±5% at 99.9% | `category_elasticity` | `line_price_spread` |
|---|---|---:|---:|---:|---:|
| 133 | d9ff2104 | 1.34 | 57 | 6.0% | 8.6% |
| 143 | 437d5ac2 | 1.28 | 58 | 6.6% | 3.2% |
| 153 | 2f4641a1 | 1.32 | 57 | 6.5% | 5.4% |

No bound was open. On a quarter of the buckets of 8 partitions (20 million lines, seed 155, 6 draws) the median went from 8.2 to 7.9, and 19 queries instead of 20 were within ±5%.

### Why the elasticity stays above 5%

Its slope is about −0.07. On seed 8 the independent margin times √S (S = 107) is 4.7% of that, and the common shift is 4.1%; the larger of the two and the bias terms give 5.5%.

| Idea | Why it was not built |
|---|---|
| Remove the noise of the 8 replicates of 25,000 sampled groups | I took the common shift for noise. On all groups it is still about 3.7%, so this gains a tenth by my estimate. |
| Measure S within the filter | It needs two more columns from the nodes, also in exact answers. The largest missing customer may lie wholly in the filter, so by my estimate it gains a fifth of one term. |
| Assume that a customer's rows spread over categories and years | True only of generated customers. |

### Each query at 2f4641a1

Seed 153, 20 draws; half-widths in percent. A ratio is uncertain by about a fifth.

| Query | 99.9% | Ratio | 50% | Ratio |
|---|---:|---:|---:|---:|
| `discount_cost` | 0.015 | 1.6 | 0.5 | 1.6 |
| `discount_summary` | 0.017 | 1.6 | 0.43 | 1.2 |
| `period_revenue` | 0.028 | 1.9 | 0.69 | 1.2 |
| `monthly_segment_revenue` | 0.11 | 1.1 | 3.5 | 1.1 |
| `category_region_margin` | 0.05 | 1.7 | 1.1 | 1.2 |
| `category_margin_rate` | 0.029 | 1.6 | 4.8 | 12 |
| `product_revenue` | 0.051 | 0.42 | 46 | 1.2 |
| `top_products` | 0.25 | 3 | 7.8 | 3.7 |
| `top_stores` | 0.21 | 2.3 | 4 | 1.6 |
| `deep_discount_brands` | 0.058 | 1.4 | 1.6 | 1.1 |
| `realized_price` | 0.16 | 1.9 | 8.1 | 3 |
| `promoted_share` | 0.062 | 1.9 | 1.4 | 1.3 |
| `promotion_lift` | 0.024 | 2.1 | 1 | 2.3 |
| `price_bands` | 0.0056 | 1.7 | 0.12 | 1.2 |
| `weekday_demand` | 0.041 | 1.3 | 1 | 1.2 |
| `weekly_product_price` | 0.19 | 1.7 | 53 | 86 |
| `daily_orders` | 0.12 | 1.3 | 2.9 | 1 |
| `guest_revenue` | 0.059 | 1.7 | 1.3 | 1.2 |
| `loyalty_discount` | 0.097 | 2 | 6.4 | 4.5 |
| `rare_segment_revenue` | 0.45 | 1.8 | 81 | 7 |
| `discount_range` | 0.012 | 2 | 0.21 | 1.1 |
| `below_cost_sales` | 0.082 | 1.4 | 57 | 11 |
| `year_over_year` | 0.038 | 1.6 | 0.95 | 1.1 |
| `refund_reasons` | 0.13 | 1.2 | 3 | 1.1 |
| `signup_cohorts` | 0.12 | 1.5 | 2.8 | 0.99 |
| `store_category_revenue` | 0.27 | 1.2 | 6.7 | 1.1 |
| `high_spenders` | 0.034 | 0.95 | 0.99 | 0.99 |
| `basket_size` | 0.016 | 1.5 | 0.33 | 1.3 |
| `category_buyers` | 0.028 | 0.86 | 0.96 | 1 |
| `promoted_orders` | 0.018 | 1.5 | 0.4 | 1.1 |
| `lapsed_customers` | 0.044 | 1.1 | 1.3 | 0.99 |
| `above_average_lines` | 0.014 | 1.5 | 0.43 | 1.4 |
| `return_rate` | 0.056 | 1.3 | 1.4 | 0.98 |
| `median_line` | 0.13 | 1.8 | 7.1 | 11 |
| `category_share` | 0.054 | 2 | 1.6 | 1.8 |
| `discount_elasticity` | 0.055 | 1.8 | 2.1 | 1.5 |
| `revenue_by_text_expression` | 0.05 | 1.3 | 1.8 | 1 |
| `buyers_by_category` | 0.011 | 1.1 | 0.33 | 1.1 |
| `monthly_buyers` | 0.02 | 1 | 0.65 | 1.1 |
| `products_by_store` | 0.43 | 1.6 | 22 | 2.2 |
| `promotion_share_bands` | 0.086 | 2.1 | 1.2 | 1.1 |
| `orders_above_own_average` | 0.12 | 10 | 3.2 | 8.6 |
| `days_between_orders` | 0.085 | 5.6 | 12 | 23 |
| `first_order_channel` | 0.037 | 2.2 | 0.59 | 1.1 |
| `repurchase_price_ratio` | 1.2 | 5,300 | 6,000 | 230,000 |
| `cohort_retention` | 0.013 | 1.1 | 0.41 | 1 |
| `category_affinity` | 0.08 | 1.4 | 2.9 | 1.5 |
| `price_percentile` | 0.14 | 1.5 | 2.8 | 8.7 |
| `median_basket` | 0.024 | 2.5 | 1.1 | 3.8 |
| `category_elasticity` | 6.5 | 12 | 600 | 44 |
| `top_customers` | 0.89 | 1.9 | 110 | 5.3 |
| `overall_margin` | 0.0046 | 1.9 | 0.13 | 1.7 |
| `two_distinct_counts` | 0.084 | 13 | 2.4 | 1.5 |
| `returning_share` | 0.036 | 1.1 | 1.1 | 1 |
| `never_returned` | 0.042 | 1.2 | 1.2 | 1.1 |
| `dearest_line_last_week` | 0.17 | 1.7 | 12 | 3.9 |
| `line_price_spread` | 5.4 | 3.3 | 20,000 | 47,000 |
| `abc_classes` | 0.11 | 31 | 48 | 20 |
| `best_day_by_category` | 0.26 | 22 | 13 | 21 |

The hashes of the later runs name builds that never landed. Their changes of the estimator landed together, after `bb043029`.

## After the corrections of coverage

The same data and draws as the last table, with [the proven bound of a product](bugs/proportional-column-allowance.md) and [the allowance in a deciding group](bugs/concentrated-customer-in-any-group.md).
The later changes of that allowance altered no pricing query's width on 100,000 lines.

| Included | Within ±5%, before | After | Median ratio, before | After |
|---|---:|---:|---:|---:|
| 99.9% | 57 | 57 | 1.7 | 1.66 |
| 50% | 41 | 38 | 1.32 | 1.54 |
| A quarter of the buckets | 19 | 18 | 7.9 | 10.7 |

The first fix widens the margins and prices at half, such as `category_region_margin` from 1.1% to 16%. The second takes `best_day_by_category` from 13% to 291%.

| Query | 99.9% | Ratio | 50% | Ratio |
|---|---:|---:|---:|---:|
| `discount_cost` | 0.0148 | 1.59 | 1.61 | 5.06 |
| `discount_summary` | 0.0172 | 1.60 | 0.860 | 1.54 |
| `period_revenue` | 0.0276 | 1.95 | 0.692 | 1.22 |
| `monthly_segment_revenue` | 0.113 | 1.10 | 3.45 | 1.09 |
| `category_region_margin` | 0.0497 | 1.66 | 16.1 | 18.4 |
| `category_margin_rate` | 0.0288 | 1.57 | 78.7 | 195 |
| `product_revenue` | 0.0506 | 0.420 | 46.0 | 1.21 |
| `top_products` | 0.249 | 2.99 | 7.75 | 3.73 |
| `top_stores` | 0.215 | 2.30 | 3.95 | 1.57 |
| `deep_discount_brands` | 0.0693 | 1.65 | 1.56 | 1.12 |
| `realized_price` | 0.156 | 1.88 | 242 | 23.6 |
| `promoted_share` | 0.0624 | 1.93 | 1.37 | 1.32 |
| `promotion_lift` | 0.0238 | 2.10 | 10.7 | 15.6 |
| `price_bands` | 0.00555 | 1.67 | 0.122 | 1.20 |
| `weekday_demand` | 0.0407 | 1.34 | 1.03 | 1.16 |
| `weekly_product_price` | 0.193 | 1.67 | 52.9 | 85.7 |
| `daily_orders` | 0.124 | 1.30 | 2.92 | 1.03 |
| `guest_revenue` | 0.0590 | 1.70 | 1.34 | 1.20 |
| `loyalty_discount` | 0.0969 | 1.98 | 64.1 | 37.1 |
| `rare_segment_revenue` | 0.452 | 1.78 | 81.1 | 7.01 |
| `discount_range` | 0.0116 | 1.97 | 0.206 | 1.11 |
| `below_cost_sales` | 0.0815 | 1.43 | 983 | 198 |
| `year_over_year` | 0.0378 | 1.58 | 0.948 | 1.11 |
| `refund_reasons` | 0.129 | 1.23 | 2.97 | 1.05 |
| `signup_cohorts` | 0.115 | 1.49 | 2.78 | 0.994 |
| `store_category_revenue` | 0.265 | 1.21 | 6.70 | 1.05 |
| `high_spenders` | 0.0340 | 0.947 | 0.992 | 0.991 |
| `basket_size` | 0.0161 | 1.47 | 0.332 | 1.29 |
| `category_buyers` | 0.0278 | 0.857 | 0.961 | 1.03 |
| `promoted_orders` | 0.0176 | 1.47 | 0.402 | 1.05 |
| `lapsed_customers` | 0.0440 | 1.10 | 1.30 | 0.989 |
| `above_average_lines` | 0.0144 | 1.51 | 0.430 | 1.39 |
| `return_rate` | 0.0557 | 1.26 | 1.38 | 0.976 |
| `median_line` | 0.131 | 1.75 | 7.11 | 10.9 |
| `category_share` | 0.0540 | 2.02 | 1.60 | 1.80 |
| `discount_elasticity` | 0.0554 | 1.84 | 2.10 | 1.54 |
| `revenue_by_text_expression` | 0.0502 | 1.30 | 1.80 | 1.01 |
| `buyers_by_category` | 0.0106 | 1.07 | 0.328 | 1.05 |
| `monthly_buyers` | 0.0202 | 1.03 | 0.651 | 1.13 |
| `products_by_store` | 0.430 | 1.61 | 22.3 | 2.23 |
| `promotion_share_bands` | 0.0865 | 2.11 | 1.17 | 1.09 |
| `orders_above_own_average` | 0.117 | 10.2 | 4.18 | 11.3 |
| `days_between_orders` | 0.0853 | 5.59 | 12.1 | 22.7 |
| `first_order_channel` | 0.0587 | 3.58 | 0.586 | 1.13 |
| `repurchase_price_ratio` | 1.17 | 5300 | 6070 | 233000 |
| `cohort_retention` | 0.0130 | 1.09 | 0.409 | 1.03 |
| `category_affinity` | 0.0798 | 1.35 | 2.93 | 1.54 |
| `price_percentile` | 0.137 | 1.50 | 2.78 | 8.69 |
| `median_basket` | 0.0238 | 2.50 | 1.07 | 3.75 |
| `category_elasticity` | 7.78 | 14.9 | 828 | 53.2 |
| `top_customers` | 0.888 | 1.93 | 106 | 5.27 |
| `overall_margin` | 0.00459 | 1.93 | 2.88 | 36.0 |
| `two_distinct_counts` | 0.0840 | 13 | 2.44 | 1.54 |
| `returning_share` | 0.0363 | 1.11 | 1.08 | 1.03 |
| `never_returned` | 0.0416 | 1.22 | 1.22 | 1.15 |
| `dearest_line_last_week` | 0.167 | 1.73 | 12.2 | 3.88 |
| `line_price_spread` | 5.44 | 3.31 | 52900 | 144000 |
| `abc_classes` | 0.129 | 26.8 | 40.7 | 26 |
| `best_day_by_category` | 0.258 | 22.0 | 291 | 43.6 |
