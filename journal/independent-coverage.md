# Independent coverage test

Sections 1 to 4 are the first round. The [second](#second-round) and [third](#third-round) rounds used new data and queries.

Commit tested: ac3645e. The data and queries are model-written, by a tester who read neither the estimation source nor
docs/accuracy.md. Nothing below was fixed as part of this test; [simultaneous-intervals.md](simultaneous-intervals.md) has the fixes of sections 2 to 4.

There were 108 queries: 66 exploratory ones on three schemas (B2B accounts with refunds and guest orders; orders with heavy
customers and rare discounts; members with long-tail items), and 42 that vary or minimize their failures. The 66 ran at 1, 5, 50, 90
and 99.9% of 1,000 partitions with seed 1; 42 of them also ran with `--partitions 8 --seed 2`, with no confirmed failure.
A passing query had as few as 40 draws. Every failure below has 1,000. There was no internal error. Split keys were not targeted.

To reproduce, save a script and run `system-tests/sweep-coverage FILE.sql --all --draws 1000 --percents 1,5,50,90,99,99.9`.

## 1. Outer join to a sparse child table

```sql
CREATE TABLE orders (order_id bigint PRIMARY KEY) DISTRIBUTED BY (order_id);
INSERT INTO orders SELECT i FROM generate_series(1, 25000) AS g (i);
CREATE TABLE refunds (refund_id bigint PRIMARY KEY, order_id bigint, refund numeric(10,2)) COLOCATE WITH orders (order_id);
INSERT INTO refunds SELECT i, 50 * i, 10 + i % 90 FROM generate_series(1, 500) AS g (i);
SELECT count(*) AS order_count FROM orders LEFT JOIN refunds USING (order_id);
SELECT avg(coalesce(refund, 0)) AS refund_per_order FROM orders LEFT JOIN refunds USING (order_id);
```

| Coverage % at | 1% | 5% | 50% | 90% | 99% | 99.9% |
|---|---:|---:|---:|---:|---:|---:|
| `order_count` | 97.3 | 96.4 | 95.3 | 95.1 | **91.4** | **37.2** |
| `refund_per_order` | 100 | 99.8 | 96.5 | 95.4 | **92.9** | **37.7** |

At 99.9% one answer is 24979 in [24979, 24980]; the true count is 25000. On similar data at 99.9%, `sum` of a left column (39.2%),
`RIGHT JOIN` (40.5%), `FULL JOIN` (38.5%), `count(DISTINCT)` of the left key (33.8%), a median (69.5%) and grouped counts (64.4%) fail too.
`NOT EXISTS`, a left join to a grouped subquery and a left join to a replicated table pass.
Unverified hypothesis: a missing partition without rows of the right table is treated as having no rows of the join.

## 2. Minimum and maximum of similar group totals

```sql
CREATE TABLE sales (sale_id bigint PRIMARY KEY, store integer, promo boolean, units integer, paid numeric(10,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 41, i % 7 = 0, CASE WHEN i % 2003 = 0 THEN 24 ELSE 1 END, 5 + i % 97 FROM generate_series(1, 100000) AS g (i);
SELECT min(revenue) AS lowest, max(revenue) AS highest FROM (SELECT store, sum(paid) AS revenue FROM sales GROUP BY 1) t;
```

| Coverage % at | 1% | 5% | 50% | 90% | 99% | 99.9% |
|---|---:|---:|---:|---:|---:|---:|
| Lower of the two columns | **62.1** | **55.2** | **38.8** | **41.2** | **82.1** | **81.7** |

At 50% one `lowest` is 122453.04 in [116839.66, 128288.32]; the true value is 129181. These 41 totals are almost equal. With random
totals from 104,099 to 115,843, coverage was 90.3% at 1% and 75.4% at 5%, and passed at 50% and above.
Unverified hypothesis: the extreme of 41 separate 95% bounds is not a simultaneous bound.

## 3. Grouping by a class of an estimate

On the table of section 2:

```sql
SELECT CASE WHEN revenue > 140000 THEN 'large' ELSE 'small' END AS size, count(*) AS stores FROM (SELECT store, sum(paid) AS revenue FROM sales GROUP BY 1) t GROUP BY 1;
```

At 1%, coverage is **85.1%** and **17.7%** of 843 `present` rows are wrong; one answer is 28 in [1, 40] for a true count of 41.
It passes at 5% and above. With the random totals and a threshold of 120,000, it failed at 5%: 92.8% coverage, 8.3% wrong rows.

## 4. Standard deviation of daily totals with rare bulk orders (marginal), and unbounded intervals

This script is not minimized.

```sql
CREATE VIEW draws AS
SELECT i, (a + 0.5)::float8 / 2147483647 AS u, (b + 0.5)::float8 / 2147483647 AS v, (c + 0.5)::float8 / 2147483647 AS w
FROM (SELECT i, a, b, (b * b + 13 * i) % 2147483647 AS c
  FROM (SELECT i, a, (a * a + 11 * i) % 2147483647 AS b
    FROM (SELECT i, (h * h + 7 * i) % 2147483647 AS a
      FROM (SELECT i::bigint AS i, (i::bigint * 1103515245 + seed * 987654321::bigint) % 2147483647 AS h
        FROM generate_series(1, 100000) AS g (i), (SELECT 1 AS seed) AS s) AS s1) AS s2) AS s3) AS s4;
CREATE TABLE accounts (account_id bigint PRIMARY KEY, tier text, credit_limit numeric(12,2)) DISTRIBUTED BY (account_id);
INSERT INTO accounts SELECT i, CASE WHEN u < 0.003 THEN 'enterprise' WHEN u < 0.1 THEN 'business' ELSE 'consumer' END, CASE WHEN u < 0.1 THEN 1000 / power(v, 0.7) END FROM draws WHERE i <= 15000;
CREATE TABLE products (product_id integer PRIMARY KEY, category integer, price numeric(10,2), cost numeric(10,2)) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i, i % 8, CASE WHEN i > 297 THEN 2999 ELSE floor(3 + 80 * u * u) + 0.99 END, CASE WHEN i > 297 THEN 2800 ELSE (4 + 80 * u * u) * (0.5 + 0.3 * v) END FROM draws WHERE i <= 300;
CREATE TABLE sales (sale_id bigint PRIMARY KEY, account_id bigint, product_id integer REFERENCES products, sold_on date, channel text, quantity integer, amount numeric(12,2), rebate numeric(12,2)) COLOCATE WITH accounts (account_id);
INSERT INTO sales SELECT i, account_id, product_id, date '2025-01-01' + (i * 7919 % 365)::integer, CASE WHEN i % 997 = 0 THEN 'phone' WHEN i % 3 = 0 THEN 'web' ELSE 'store' END, quantity, quantity * price * CASE WHEN abs(quantity) > 10 THEN 0.7 WHEN i % 11 = 0 THEN 0.85 ELSE 1 END, CASE WHEN quantity > 10 THEN quantity * price * 0.03 END
FROM (SELECT i, CASE WHEN i % 13 <> 0 THEN 1 + floor(u * u * 15000) END AS account_id, (1 + floor(v * v * 300))::integer AS product_id, CASE WHEN w < 0.002 THEN 50 + i % 400 WHEN w < 0.03 THEN -1 WHEN w < 0.8 THEN 1 ELSE 2 END AS quantity FROM draws WHERE i <= 60000) d JOIN products USING (product_id);
SELECT regr_slope(quantity, amount / quantity / price) AS elasticity FROM sales JOIN products USING (product_id);
SELECT avg(revenue) AS daily_mean, stddev(revenue) AS daily_spread FROM (SELECT sold_on, sum(amount) AS revenue FROM sales GROUP BY 1) t;
SELECT avg(amount / quantity) AS unit_price FROM sales WHERE channel = 'web';
```

- `daily_spread` covers **91.7%** at 90%. It passes at the other levels, and with `--partitions 8 --seed 2`.
- At 99.9%, `elasticity` is unbounded in 22.5% of 40 answers and `unit_price` in 12.5% of 80. At 90% and below both always are.
  Both divide by `quantity`, which is -1 for a refund and never 0.

## Harness reports that are probably not product failures

- `SELECT promo, bool_or(units > 10) FROM sales GROUP BY 1` on the table of section 2 reports "P5: group [t, t] is absent without a
  flag". In the one answer inspected, both groups are listed as `uncertain`, as documented. The harness appears to treat the boolean
  aggregate as a group key.
- `GROUP BY ROLLUP (coupon)` with a nullable `coupon` reports 50 to 100% wrong `present` rows. Two true rows then have a NULL key.
  The query passes when it also selects `grouping(coupon)`.

## Second round

The data and the 251 exploratory queries are model-written, by another tester who read only the user docs and the sections above.
The files are in [independent-coverage/](independent-coverage/): concatenate `draws.sql`, a data file and a query file, and pass the
result to `system-tests/sweep-coverage`. Each batch ran at 1, 5, 50, 90 and 99.9%. A passing query had as few as 40 draws (100 in batch 7),
and every failure has at least 1,000.

| Batch | Commit | Data | Queries | Partitions (seed) | Queries that failed |
|---|---|---|---|---|---:|
| 1 | 3eade8b3, 1a7b6b12 | `skewed`, `heavy`; with lower thresholds `mild`, `split` | `queries-1`, 66 | 1,000 (1); `heavy` also 8 (2) | 2 |
| 2 | 1a7b6b12 | Retail, `--heavy-keys 3` | `queries-retail`, 30 | 1,000 (1), 8 (2) | 2 |
| 3 | 1a7b6b12, 970912da | `mild` | `queries-2`, 60 | 1,000 (1), 8 (3) | 5 |
| 4 | 970912da | `mild` | `queries-3`, 30, also at 99% | 1,000 (1) | 1 |
| 5 | 0051cd1e | `fuel` | `queries-4`, 40 | 1,000 (1), 8 (4) | 2 |
| 5, variations | 0051cd1e | `large-accounts.sql` | 22 | 1,000 (1) | 1 |
| 6 | 0051cd1e | `fuel-updated`, on a cluster of 2 nodes | 10 of batch 5, at `sample_percent` 5, 50, 90 and 99 | 200 | 2 |
| 7 | 2e136482 | `contractors.sql` | 25 | 1,000 (1), 8 (5), 200 (6) | 0 |
| 8 | 2e136482 | `split` | `queries-2`, 60 | 1,000 (1) | 0 |

No query had more than 5% wrong `present` rows. The last column below is the same script at the same levels on 2e136482, after the fixes, with 1,000 draws.

| Batch | Failure | Coverage % (at level) | After |
|---|---|---|---|
| 1 | Median of spend per customer, where guest orders form a NULL group | 0 (75%, 90%); minimized, 29-32 (75%) | Minimized, 95.6-96.8 |
| 1 | Median of revenue per product, with one trade customer's bulk lines | 50.9 (50%), 88.8 (90%) | 100 |
| 2 | Count of `row_number() > 100` per customer, with split keys | 45.7, 58.5, 87.0, 56.8 (1 to 90%) | 100 |
| 2 | Histogram of `lag` gaps per customer, with split keys | 92.3 (99.9%) | 100 |
| 3 | Count of long `lag` gaps per store | 84.8 (99.9%); minimized, 6.3 (99%) | 100 |
| 3 | Mean over products of `max - min`, of `count(DISTINCT)`, of the last date | 78.5, 84.2, 72.1 (99.9%) | 100 |
| 3 | Sum over a full join of two per-product counts | 87.3 (99.9%) | 100 |
| 4 | Maximum of `lag` gaps per product | 90.8 (99%) | 100 |
| 5 | Filtered sum that 40 large accounts dominate | 90.6 (90%) | 100 |
| 5 | 97th percentile, at the boundary of those accounts' rows | 86.0-88.3 (5 to 90%) | 98.5-99.1 |
| 6 | The same filtered sum | 35.2 (50%), 60.2 (90%) | 100 |
| 6 | Sum with a filter that keeps nearly every row | 85.9 (50%), 61.5 (90%) | Not repeated |

### What the round showed

- Extreme data hides failures. On `skewed`, the median interval is 8 to 11 times the true error up to 50%, so a biased estimate still
  passes. Batches 3 to 8 therefore used milder data.
- Wrong guess: batch 6 first looked like stale statistics, because coverage fell only after the script's `UPDATE` of `paid`. A new
  `CREATE TABLE AS` copy of the same rows failed as well (34.5% of 200 draws), so the cause was the values and their placement.
- The failures are of different kinds, and of the batches with new queries only the small batch 7 found none. That is weak evidence that none remain.

### Left as found

- The estimate of the filtered sum of batch 5 is barely scaled. On a variation of its data, the mean estimate is 0.14 of the true value at 5% and 0.54 at 50%
  (2e136482, 40 draws). The interval covers.
- The fixes for `lag` cost width: the half-width is 107% for the count of long gaps per store at 99.9%, where the true error is 0.2%, and 2,430% for
  the gaps per product at 99%.
- Query 29 of `queries-retail` is reported as "P5: order_count of the unseen group is 0". In the answers inspected, the group's customers were seen and
  none had a matching order, so 0 with a positive upper end is as documented. It is not counted above.
- The sweep cannot run `DELETE`; it stops with a `ClassCastException`. Only batch 6 has deleted and updated rows.

## Third round

The data and queries are model-written, by a third tester who read only the user docs and this file with its scripts. Concatenate
`draws.sql`, the data files and a query file as before. Each batch ran at 1, 5, 50, 90 and 99.9% unless the table says otherwise. A passing
query had as few as 30 draws, so coverage slightly below 93% can have gone unnoticed. Every failure has at least 1,000.

| Batch | Commit | Data | Queries | Partitions (seed) | Queries that failed |
|---|---|---|---|---|---:|
| 9 | 283c7c94 | `pharmacy` | `queries-5`, 45 | 1,000 (1), 8 (2) | 0 |
| 10 | 283c7c94 | `subscriptions` | `queries-6`, 55 | 1,000 (1), 8 (2) | 0 |
| 11 | 283c7c94, 51d49a5b | `resellers` | `queries-7`, 40 | 1,000 (1), 8 (2); later 100 (11) | 2 (A, B) |
| 12 | 283c7c94 | `builders` | `queries-8`, 42 | 1,000 (1), 8 (2) | 0 |
| 12, split | 283c7c94 | `builders` with `split_threshold = 60`, then `changes-builders` | The same | 1,000 (3) | 2 (C) |
| 13 | 283c7c94 | `franchise` | `queries-9`, 47 | 1,000 (1), 8 (2) | 0 |
| 14 | 283c7c94 | `builders` with `split_threshold = 60` | `queries-10`, 30 | 1,000 (4), 8 (5) | 3 (C) |
| 15 | 283c7c94 | `even-clients` | `queries-11`, 60 | 1,000 (6) | 0 |
| 16 | 283c7c94 | `uneven-clients` | The same, with the 80th percentile for the median | 1,000 (7) | 5 (C, D) |
| 17 | 283c7c94 | `uneven-clients` | `queries-12` without query 7, 39; 24 at 5, 50 and 90%, 15 at 50 and 90% | 1,000 (8) | 2 (D, E) |
| 18 | See below | `subscriptions`, `updates-subscriptions`, `changes-subscriptions` | 26 of `queries-6`, at `sample_percent` 5, 50, 90 and 99 | 200, on a cluster | 0 |
| 19 | 51d49a5b | `uneven-clients` | `queries-13`, 36 | 1,000 (9), 8 (10), 100 (11) | 5 (E, F, G) |
| 20 | 51d49a5b | `uneven-clients` | `queries-14`, 30 | 1,000 (13), 8 (12) | 4 (D, E, G) |
| 21 | dea09812 | `garden`, with a split key and deletes | `queries-15`, 40 | 1,000 (31), 8 (32), 100 (33) | 0 |
| 22 | 437d5ac2 | `garden` | `queries-16`, 25 | 1,000 (41), 8 (42) | 0 |

The sweep cannot run `UPDATE`, so batch 18 used `measure-cluster-coverage.py` on a cluster of 2 nodes built from 520ae2df, with queries 1-9, 14, 15, 17,
20-23, 29, 31-37, 39 and 43 and at least 100 draws. Its lowest coverage was 95.0%. No query of any batch had more than 5% wrong `present` rows.

| Kind | Failure | Script | Coverage % (at level) |
|---|---|---|---|
| A | A high percentile, over rows, of the customer's total, when all three large customers are sampled | `minimized-resellers`, 1-2 | 87 (50%) |
| B | Sum of each customer's spend above a threshold, on 8 partitions | `minimized-resellers`, 4-6 | 70-79 (5%) |
| C | Percentile of a union of partitioned and other rows, when large customers have the high values. Split keys and an outer join from a replicated table also trigger it. | `minimized-builders`; `minimized-clients`, 4 | 73-91; 16 (50%) |
| D | Count of rows after the first of each window partition, with a filter. The mean estimate is 1.74 times the true value at 50%. | `minimized-clients`, 1-2; `queries-12`, 4 | 20-30; 0 (50, 90%) |
| E | Count of distinct pairs that a few customers own | `queries-12`, 30; `queries-13`, 11-12; `queries-14`, 27 | 55-91 (1, 5%) |
| F | Correlation over a union with replicated rows, on 8 partitions. The estimate can be outside [-1, 1]. | `queries-unseen-rows`, 1 | 70-79 of the 98 answers with a value (5%) |
| G | Ranks, running totals, and sums over `LIMIT` or over maxima, when a few customers own the rows; on 8 or 100 partitions | `queries-unseen-rows`, 2-7 | 65-92.9 |

### After the fixes

The repeats used new seeds and at least 100 draws, at the levels that had failed.

| Kind | Repeated on | Result |
|---|---|---|
| A, B | 51d49a5b | Pass |
| C, D | dea09812 | Both minimized scripts pass |
| E | 8a2c4843 | Passes on 1,000 and 8 partitions |
| G | dea09812 | Passes on 8 partitions, and on 100 at 99.9% |
| F | dea09812 | Not fixed. At 5%, 92.7% of the answers are open. Of the 85 in 1,000 that the sweep scores, 71.8% cover, so 2.4% of all answers miss. The sweep reports a failure, and a bound can still exceed 1. |

Batches 21 and 22 are new queries, each run after the then latest change of the estimator. Their lowest coverage was 95.0% and 95.4%, with at least 60 and 80 draws.
That is weak evidence that no failure remains: 7 of the 12 batches before them found one, and between the two, the estimator's own sweep found further failures that batch 21 had missed.

### What the third round showed

- Ordinary totals, ratios and regressions directly over rows passed everywhere. They are often wide: in batch 9 the median interval is 43 times the true error at 1% and 12 times at 50%.
- The productive data was `uneven-clients`, where 250 of 15,000 clients own half of the rows and have the higher fares. The 60 queries of batch 15
  pass when clients have equal sizes, and 5 fail when size and fare are correlated.
- The partition count matters: C failed only on 1,000 partitions, and B, F and G only on 8 or 100.
- Wrong guess: C first looked specific to windows over split keys. `UNION ALL SELECT 1` fails without either.
- Batch 10 reported 0% coverage for `avg(age(...))` at 99.9%. The printed bounds contain the true value; the harness compared durations as text, which has since been fixed.
- The first run of batch 17 was ended after it had printed nothing for over 10 minutes, while the machine was out of memory. Its query 7, an `EXISTS` with an inequality, was left out as the likely slowest and never ran.

The hashes of the later runs name builds that never landed. Their changes of the estimator landed together, after `bb043029`.
