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
| `cohort_retention` | 0.013 | 1 | open | – | 8.8 | 0.37 | 1.9 | 200 |
| `category_affinity` | 0.069 | 1.3 | 2.2 | 1.4 | 1,500 | 6.1 | 5.9 | 16,000,000 |
| `price_percentile` | 0.1 | 2.5 | 1.1 | 5.3 | 6.2 | 2.2 | 13 | 3,900 |
| `median_basket` | 0.026 | 5 | 1.1 | 3 | 3.4 | 1.4 | 11 | 170 |
| `category_elasticity` | 2.8 | 6.5 | open | – | – |  |  |  |
| `top_customers` | 0.87 | 1.3 | 94 | 4.5 | 7 | open | 15 | 420 |
| `overall_margin` | 0.0046 | 2.9 | 0.14 | 2 | 2.4 | 0.41 | 8.9 | 280 |
| `two_distinct_counts` | 0.0077 | 1.2 | 1.2 | 1 | 2.5 | 0.26 | 1.1 | 130 |
| `returning_share` | 0.035 | 1 | 1 | 1 | 2.5 | 0.93 | 1.1 | 280 |
| `never_returned` | 0.04 | 1.3 | 1.2 | 1 | 1 | 0.97 | 1.2 | 1.3 |
| `dearest_line_last_week` | 0.18 | 1.4 | 15 | 4.4 | 9.3 | 64 | 29 | 720 |
| `line_price_spread` | 3.6 | 3.2 | 16,000 | 42,000 | 300,000 | 46,000 | 150,000 | 2,700,000 |
| `abc_classes` | 0.12 | 18 | 76 | 110 | 8.9 | 11 | 20 | 77 |
| `best_day_by_category` | 0.35 | 19 | 16 | 24 | 15 | 13 | 14 | 18 |

`cohort_retention` was open in this run, because a split key whose cohort is uncertain could add any count to a group. It now adds at most the number of split keys.
A test on 100,000 lines has no open bound; this sweep was not repeated.
