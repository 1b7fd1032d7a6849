-- name: min_max
SELECT category, min(amount) AS least_amount, max(amount) AS greatest_amount
FROM line_items JOIN products USING (product_id) GROUP BY category;

-- name: max_by_product
SELECT product_id, max(unit_price) AS highest_price FROM line_items GROUP BY product_id;

-- name: distinct_products
SELECT region, count(DISTINCT product_id) AS product_count, count(DISTINCT order_id) AS order_count, sum(amount) AS revenue
FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id)
WHERE order_date >= ${date} AND order_date < ${date} + 60 GROUP BY region;

-- name: distinct_amounts
SELECT count(DISTINCT amount) AS amount_count, count(DISTINCT discount) AS discount_count FROM line_items;

-- name: percentiles
SELECT category, percentile_cont(0.9) WITHIN GROUP (ORDER BY amount) AS high_amount,
       percentile_disc(0.25) WITHIN GROUP (ORDER BY unit_price) AS low_price
FROM line_items JOIN products USING (product_id) WHERE quantity > 2 GROUP BY category;

-- name: median_customer
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY spend) AS median_spend, count(DISTINCT order_count) AS frequency_count
FROM (SELECT customer_id, sum(amount) AS spend, count(DISTINCT order_id) AS order_count
      FROM line_items JOIN orders USING (order_id) GROUP BY customer_id) spending;

-- name: correlation
SELECT channel, corr(quantity, discount) AS correlation, var_samp(unit_price) AS price_variance
FROM line_items JOIN orders USING (order_id) GROUP BY channel;

-- name: filtered_difference
SELECT region, count(*) FILTER (WHERE channel = ${channel}) - count(*) FILTER (WHERE status = 'cancelled') AS difference,
       round(100.0 * count(*) FILTER (WHERE status = 'cancelled') / count(*), 2) AS cancelled_percent
FROM orders JOIN stores USING (store_id) GROUP BY region;

-- name: rollup
SELECT region, channel, sum(amount) AS revenue
FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id) GROUP BY ROLLUP (region, channel);

-- name: per_customer
SELECT customer_id, sum(amount) AS spend, avg(discount) AS mean_discount
FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${date} AND order_date < ${date} + 7 GROUP BY customer_id;

-- name: top_customers
SELECT customer_id, sum(amount) AS spend
FROM line_items JOIN orders USING (order_id) GROUP BY customer_id ORDER BY spend DESC, customer_id LIMIT 20;

-- name: mean_customer
SELECT avg(spend) AS mean_spend, count(*) AS customer_count
FROM (SELECT customer_id, sum(amount) AS spend FROM line_items JOIN orders USING (order_id) GROUP BY customer_id) spending;

-- name: order_frequency
SELECT order_count::text AS frequency, count(*) AS customer_count
FROM (SELECT customer_id, count(*) AS order_count FROM orders GROUP BY customer_id) counts
WHERE order_count <= 12 GROUP BY order_count;

-- name: named_customers
SELECT sum(amount) AS spend, count(*) AS line_count
FROM line_items JOIN orders USING (order_id) WHERE customer_id IN (101, 102, 103, 104, 105, 106, 107, 108, 109, 110);

-- name: bottom_stores
SELECT store_id, count(*) AS order_count FROM orders GROUP BY store_id ORDER BY order_count, store_id LIMIT 10;

-- name: having_subquery
SELECT brand, sum(amount) AS revenue FROM line_items JOIN products USING (product_id)
GROUP BY brand HAVING sum(amount) > (SELECT sum(amount) * 0.005 FROM line_items);

-- name: above_product_mean
SELECT category, count(*) AS line_count, avg(amount) AS mean_amount
FROM line_items l JOIN products p USING (product_id)
WHERE quantity > (SELECT 1.5 * avg(quantity) FROM line_items m WHERE m.product_id = l.product_id) GROUP BY category;

-- name: best_sellers_revenue
SELECT channel, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id)
WHERE product_id IN (SELECT product_id FROM line_items GROUP BY product_id ORDER BY sum(quantity) DESC, product_id LIMIT 10)
GROUP BY channel;

-- name: latest_month
SELECT channel, count(*) AS order_count FROM orders
WHERE order_date > (SELECT max(order_date) FROM orders) - 30 GROUP BY channel;

-- name: above_mean_split
SELECT CASE WHEN unit_price > (SELECT avg(unit_price) FROM line_items) THEN 'above' ELSE 'below' END::text AS side, sum(quantity) AS units
FROM line_items GROUP BY 1;

-- name: mean_of_stores
SELECT avg(revenue) AS mean_revenue, max(revenue) AS best_revenue, count(*) AS store_count
FROM (SELECT store_id, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) GROUP BY store_id) totals;

-- name: outer_join_products
SELECT p.product_id, count(l.order_id) AS line_count, coalesce(sum(amount), 0) AS revenue
FROM products p LEFT JOIN line_items l ON l.product_id = p.product_id AND l.quantity > 3 GROUP BY p.product_id;

-- name: outer_join_categories
SELECT category, count(l.order_id) AS line_count, avg(amount) AS mean_amount
FROM products p LEFT JOIN line_items l ON l.product_id = p.product_id AND l.quantity > 3 GROUP BY category;

-- name: outer_join_totals
SELECT category, sum(coalesce(revenue, 0)) AS revenue
FROM products LEFT JOIN (SELECT product_id, sum(amount) AS revenue FROM line_items WHERE quantity > 5 GROUP BY product_id) totals USING (product_id)
GROUP BY category;

-- name: unsold_products
SELECT count(*) AS product_count FROM products p
WHERE NOT EXISTS (SELECT 1 FROM line_items l WHERE l.product_id = p.product_id AND quantity > 9);

-- name: joined_periods
SELECT store_id, later.revenue / earlier.revenue AS growth
FROM (SELECT store_id, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) WHERE order_date < ${date} + 200 GROUP BY store_id) earlier
  JOIN (SELECT store_id, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${date} + 200 GROUP BY store_id) later USING (store_id);

-- name: full_join
SELECT channel, order_count, coalesce(return_count, 0) AS return_count
FROM (SELECT channel, count(*) AS order_count FROM orders GROUP BY channel) placed
  FULL JOIN (SELECT channel, count(*) AS return_count FROM returns JOIN orders USING (order_id) GROUP BY channel) returned USING (channel);

-- name: union_all
SELECT 'sales' AS kind, sum(amount) AS total FROM line_items UNION ALL SELECT 'refunds', sum(refund_amount) FROM returns;

-- name: rank_per_region
SELECT region, category, revenue FROM (
  SELECT region, category, sum(amount) AS revenue, rank() OVER (PARTITION BY region ORDER BY sum(amount) DESC) AS position
  FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id) JOIN products USING (product_id) GROUP BY region, category) ranked
WHERE position <= 3;

-- name: brand_rank
SELECT brand, rank() OVER (ORDER BY sum(amount) DESC) AS position,
       sum(sum(amount)) OVER (ORDER BY sum(amount) DESC) / sum(sum(amount)) OVER () AS cumulative_share
FROM line_items JOIN products USING (product_id) GROUP BY brand;

-- name: monthly_trend
SELECT date_trunc('month', order_date)::date AS month,
       count(*)::numeric / lag(count(*)) OVER (ORDER BY date_trunc('month', order_date)::date) AS growth,
       sum(count(*)) OVER (ORDER BY date_trunc('month', order_date)::date) AS running_count,
       avg(count(*)) OVER (ORDER BY date_trunc('month', order_date)::date ROWS 2 PRECEDING) AS moving_mean
FROM orders GROUP BY 1;

-- name: customer_quartiles
SELECT quartile::text AS quartile, sum(spend) AS spend, count(*) AS customer_count
FROM (SELECT spend, ntile(4) OVER (ORDER BY spend, customer_id) AS quartile
      FROM (SELECT customer_id, sum(amount) AS spend FROM line_items JOIN orders USING (order_id) JOIN customers USING (customer_id) GROUP BY customer_id) spending) ranked
GROUP BY ranked.quartile;

-- name: days_between_orders
SELECT channel, avg(gap) AS mean_gap
FROM (SELECT channel, order_date - lag(order_date) OVER (PARTITION BY customer_id ORDER BY order_date, order_id) AS gap FROM orders) gaps
GROUP BY channel;

-- name: basket_pairs
SELECT pa.category, count(*) AS pair_count
FROM line_items a JOIN line_items b ON a.order_id = b.order_id AND a.line_number < b.line_number JOIN products pa ON a.product_id = pa.product_id
WHERE b.product_id = ${popular_product} GROUP BY pa.category;

-- name: largest_lines
SELECT order_id, line_number, amount FROM line_items ORDER BY amount DESC, order_id, line_number LIMIT 20;
