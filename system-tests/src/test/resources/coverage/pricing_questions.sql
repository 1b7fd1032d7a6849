-- name: lift_against_control_stores
WITH s AS (SELECT region, store_id, store_id % 2 = 0 AS treated, sum(amount) FILTER (WHERE order_date < '2025-06-01') AS pre, sum(amount) FILTER (WHERE order_date >= '2025-06-01') AS post
  FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id) JOIN products USING (product_id)
  WHERE category = 'beverages' AND order_date BETWEEN '2025-04-01' AND '2025-07-31' GROUP BY 1, 2)
SELECT region, (sum(post) FILTER (WHERE treated) / sum(pre) FILTER (WHERE treated)) / (sum(post) FILTER (WHERE NOT treated) / sum(pre) FILTER (WHERE NOT treated)) - 1 AS lift FROM s GROUP BY 1 ORDER BY 1;

-- name: weekly_elasticity
WITH w AS (SELECT product_id, date_trunc('week', order_date) AS week, sum(quantity) AS units, sum(amount) / sum(quantity) AS price
  FROM line_items JOIN orders USING (order_id) WHERE product_id <= 20 GROUP BY 1, 2)
SELECT product_id, regr_slope(ln(units), ln(price)) AS elasticity FROM w GROUP BY 1 ORDER BY 1;

-- name: product_correlation
WITH w AS (SELECT product_id, date_trunc('week', order_date) AS week, sum(quantity) AS units FROM line_items JOIN orders USING (order_id) WHERE product_id IN (4, 7, 10, 13) GROUP BY 1, 2)
SELECT a.product_id AS first_id, b.product_id AS second_id, corr(a.units, b.units) AS correlation FROM w a JOIN w b ON a.week = b.week AND a.product_id < b.product_id GROUP BY 1, 2;

-- name: pivoted_correlation
SELECT corr(first_units, second_units) AS correlation FROM (SELECT sum(quantity) FILTER (WHERE product_id = 4) AS first_units, sum(quantity) FILTER (WHERE product_id = 7) AS second_units
  FROM line_items JOIN orders USING (order_id) GROUP BY date_trunc('week', order_date)) w;

-- name: mean_store_growth
WITH s AS (SELECT store_id, sum(amount) FILTER (WHERE order_date >= '2025-07-01') / sum(amount) FILTER (WHERE order_date < '2025-07-01') AS growth
  FROM line_items JOIN orders USING (order_id) WHERE order_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY 1)
SELECT store_format, avg(growth) AS growth FROM s JOIN stores USING (store_id) GROUP BY 1;

-- name: weekend_lift
WITH d AS (SELECT category, order_date, sum(quantity) AS units FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id) WHERE order_date >= '2026-01-01' GROUP BY 1, 2)
SELECT category, avg(units) FILTER (WHERE extract(isodow FROM order_date) >= 6) / avg(units) FILTER (WHERE extract(isodow FROM order_date) < 6) AS lift FROM d GROUP BY 1;

-- name: mean_daily_revenue
SELECT channel, avg(revenue) AS revenue FROM (SELECT channel, order_date, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) WHERE order_date >= '2026-07-01' GROUP BY 1, 2) d GROUP BY 1;

-- name: weekly_volatility
SELECT region, stddev(revenue) / avg(revenue) AS variation FROM (SELECT region, date_trunc('week', order_date), sum(amount) AS revenue
  FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id) GROUP BY 1, 2) w GROUP BY 1;

-- name: revenue_trend
SELECT category, regr_slope(revenue, month) AS trend FROM (SELECT category, 12 * extract(year FROM order_date) + extract(month FROM order_date) AS month, sum(amount) AS revenue
  FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id) GROUP BY 1, 2) m GROUP BY 1;

-- name: price_index
WITH y AS (SELECT product_id, extract(year FROM order_date) AS year, sum(quantity) AS units, sum(amount) / sum(quantity) AS price FROM line_items JOIN orders USING (order_id) WHERE product_id <= 500 GROUP BY 1, 2)
SELECT sum(b.price * a.units) / sum(a.price * a.units) AS price_index FROM y a JOIN y b ON a.product_id = b.product_id AND a.year = 2025 AND b.year = 2026;

-- name: list_revenue_of_product_totals
SELECT category, sum(units * list_price) AS list_revenue FROM (SELECT product_id, sum(quantity) AS units FROM line_items GROUP BY 1) t JOIN products USING (product_id) GROUP BY 1;

-- name: brand_concentration
SELECT category, sum(revenue * revenue) / (sum(revenue) * sum(revenue)) AS concentration FROM (SELECT category, brand, sum(amount) AS revenue FROM line_items JOIN products USING (product_id) GROUP BY 1, 2) b GROUP BY 1;

-- name: best_and_worst_month
SELECT channel, max(revenue) AS best, min(revenue) AS worst FROM (SELECT channel, date_trunc('month', order_date), sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) GROUP BY 1, 2) m GROUP BY 1;

-- name: price_range
SELECT category, min(unit_price) AS lowest, max(unit_price) AS highest FROM line_items JOIN products USING (product_id) GROUP BY 1;

-- name: largest_line
SELECT channel, max(amount) AS largest FROM line_items JOIN orders USING (order_id) GROUP BY 1;

-- name: last_sale
SELECT product_id, max(order_date) - DATE '2024-01-01' AS last_day FROM line_items JOIN orders USING (order_id) WHERE product_id BETWEEN 1000 AND 1040 GROUP BY 1;

-- name: price_against_product_mean
WITH m AS (SELECT product_id, avg(unit_price) AS mean_price FROM line_items WHERE product_id <= 200 GROUP BY 1)
SELECT channel, avg(unit_price / mean_price) AS price_index FROM line_items JOIN orders USING (order_id) JOIN m USING (product_id) GROUP BY 1;

-- name: lines_above_category_mean
WITH m AS (SELECT category, avg(amount) AS mean_amount FROM line_items JOIN products USING (product_id) GROUP BY 1)
SELECT category, count(*) AS line_count FROM line_items JOIN products USING (product_id) JOIN m USING (category) WHERE amount > 2 * mean_amount GROUP BY 1;

-- name: revenue_above_mean
SELECT sum(amount) AS revenue FROM line_items WHERE amount > (SELECT avg(amount) FROM line_items WHERE promotion_id IS NOT NULL);

-- name: region_share_by_join
WITH r AS (SELECT region, channel, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id) GROUP BY 1, 2),
  c AS (SELECT channel, sum(revenue) AS total FROM r GROUP BY 1)
SELECT region, channel, revenue / total AS share FROM r JOIN c USING (channel);

-- name: monthly_growth
SELECT month, revenue / lag(revenue) OVER (ORDER BY month) AS growth FROM (SELECT date_trunc('month', order_date)::date AS month, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) GROUP BY 1) m;

-- name: first_order_revenue
SELECT channel, sum(total) AS revenue FROM (SELECT channel, total, row_number() OVER (PARTITION BY customer_id ORDER BY order_date, order_id) AS position
  FROM orders JOIN (SELECT order_id, sum(amount) AS total FROM line_items GROUP BY 1) t USING (order_id) WHERE customer_id IS NOT NULL) o WHERE position = 1 GROUP BY 1;

-- name: customer_quintiles
SELECT quintile, avg(total) AS spend FROM (SELECT total, ntile(5) OVER (ORDER BY total, customer_id) AS quintile
  FROM (SELECT customer_id, sum(amount) AS total FROM line_items JOIN orders USING (order_id) WHERE customer_id IS NOT NULL GROUP BY 1) c) q GROUP BY 1;

-- name: frequent_customer_revenue
SELECT sum(total) AS revenue FROM (SELECT sum(amount) AS total FROM line_items JOIN orders USING (order_id) WHERE order_date >= '2026-01-01' AND customer_id IS NOT NULL GROUP BY customer_id HAVING count(*) >= 20) c;

-- name: large_store_revenue
SELECT sum(total) AS revenue FROM (SELECT sum(amount) AS total FROM line_items JOIN orders USING (order_id) WHERE order_date >= '2026-01-01' GROUP BY store_id HAVING count(*) >= 2000) s;

-- name: margin_by_channel
SELECT channel, sum(amount - unit_cost * quantity) / sum(amount) AS margin FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id) GROUP BY 1;

-- name: price_realization
SELECT region, sum(amount) / sum(list_price * quantity) AS realization FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id) JOIN stores USING (store_id) GROUP BY 1;

-- name: markdown_depth
SELECT category, avg(unit_price / list_price) AS relative_price FROM line_items JOIN products USING (product_id) GROUP BY 1;

-- name: discount_spend_by_quarter
SELECT date_trunc('quarter', order_date)::date AS quarter, sum(unit_price * quantity * discount) AS spend FROM line_items JOIN orders USING (order_id) GROUP BY 1;

-- name: one_category_last_quarter
SELECT sum(amount) AS revenue, sum(amount) / sum(quantity) AS price FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id) WHERE category = 'beverages' AND order_date >= '2026-10-01';

-- name: one_product_price
SELECT channel, avg(unit_price) AS price FROM line_items JOIN orders USING (order_id) WHERE product_id = ${popular_product} GROUP BY 1;

-- name: promoted_unit_lift
SELECT category, avg(quantity) FILTER (WHERE promotion_id IS NOT NULL) / avg(quantity) FILTER (WHERE promotion_id IS NULL) AS lift FROM line_items JOIN products USING (product_id) GROUP BY 1;

-- name: elasticity_within_category
WITH w AS (SELECT brand, sum(quantity) AS units, sum(amount) / sum(quantity) AS price FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id)
  WHERE category = 'garden' AND order_date >= '2026-01-01' GROUP BY brand, product_id, date_trunc('month', order_date))
SELECT brand, regr_slope(ln(units), ln(price)) AS elasticity FROM w GROUP BY 1;
