-- Questions of a pricing analyst. A model wrote them from the schema and the data, without sight of the engine.

-- name: top_products
SELECT p.sku, p.product_name, sum(l.quantity * l.unit_price) AS revenue, sum(l.quantity) AS units, count(*) AS line_count
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.order_date >= ${date} GROUP BY p.sku, p.product_name ORDER BY revenue DESC, p.sku LIMIT 100;

-- name: category_margin
SELECT p.category, sum(l.quantity * l.unit_price * (1 - coalesce(l.discount_rate, 0))) AS net_revenue,
  sum(l.quantity * (l.unit_price - p.unit_cost)) AS gross_margin, count(*) FILTER (WHERE p.unit_cost IS NULL) AS lines_without_cost
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.order_date >= ${date} GROUP BY p.category ORDER BY p.category;

-- name: price_waterfall
SELECT c.price_tier, o.channel, sum(l.quantity * p.list_price) AS list_revenue, sum(l.quantity * l.unit_price) AS invoice_revenue,
  sum(l.quantity * l.unit_price * l.discount_rate) AS discount, sum(l.quantity * p.unit_cost) AS cost
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id) LEFT JOIN customers c USING (customer_id)
WHERE o.order_date BETWEEN ${date} AND ${date} + 364 GROUP BY 1, 2 ORDER BY 1 NULLS LAST, 2;

-- name: supplier_country_margin
SELECT s.country, s.payment_days, count(DISTINCT p.product_id) AS product_count, sum(l.quantity * (l.unit_price - p.unit_cost)) AS gross_margin
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id) LEFT JOIN suppliers s USING (supplier_code)
WHERE o.order_date >= ${date} GROUP BY 1, 2 ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: sales_below_cost_floor
SELECT p.sku, count(*) AS line_count, sum(l.quantity * (p.unit_cost * ${price_factor} - l.unit_price * (1 - l.discount_rate))) AS shortfall
FROM order_lines l JOIN products p USING (product_id)
WHERE l.quantity > 0 AND l.unit_price * (1 - l.discount_rate) < p.unit_cost * ${price_factor}
GROUP BY p.sku ORDER BY shortfall DESC, p.sku LIMIT 50;

-- name: product_price_bands
SELECT l.product_id, count(*) AS line_count,
  percentile_cont(0.1) WITHIN GROUP (ORDER BY l.unit_price::double precision) AS floor_price,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY l.unit_price::double precision) AS median_price,
  percentile_cont(0.9) WITHIN GROUP (ORDER BY l.unit_price::double precision) AS stretch_price
FROM order_lines l JOIN orders o USING (order_id)
WHERE o.order_date >= ${date} AND l.product_id IS NOT NULL GROUP BY l.product_id ORDER BY line_count DESC, l.product_id LIMIT 200;

-- name: price_realization_by_region
SELECT d.region, percentile_disc(0.25) WITHIN GROUP (ORDER BY l.unit_price::double precision / p.list_price::double precision) AS first_quartile,
  percentile_disc(0.75) WITHIN GROUP (ORDER BY l.unit_price::double precision / p.list_price::double precision) AS third_quartile
FROM order_lines l JOIN orders o USING (order_id) JOIN depots d USING (depot_code) JOIN products p USING (product_id)
WHERE p.department = ${department} GROUP BY d.region ORDER BY d.region;

-- name: order_value_percentiles
SELECT channel, count(*) AS order_count, percentile_disc(0.5) WITHIN GROUP (ORDER BY order_value) AS median_value,
  percentile_disc(0.99) WITHIN GROUP (ORDER BY order_value) AS top_value
FROM (SELECT o.order_id, o.channel, sum(l.quantity * l.unit_price) AS order_value
  FROM orders o JOIN order_lines l USING (order_id) WHERE o.order_date >= ${date} GROUP BY 1, 2) v
GROUP BY channel ORDER BY channel;

-- name: product_elasticity
SELECT l.product_id, count(*) AS line_count, regr_slope(ln(l.quantity::double precision), ln(l.unit_price::double precision)) AS elasticity
FROM order_lines l JOIN orders o USING (order_id)
WHERE o.order_date >= ${early_date} AND l.quantity > 0 AND l.product_id IS NOT NULL
GROUP BY l.product_id HAVING count(*) >= ${minimum_count} ORDER BY line_count DESC, l.product_id LIMIT 200;

-- name: department_elasticity
SELECT p.department, p.sales_unit, regr_slope(ln(l.quantity::double precision), ln(l.unit_price::double precision / p.list_price::double precision)) AS elasticity,
  corr(l.quantity::double precision, l.unit_price::double precision / p.list_price::double precision) AS correlation
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.order_date >= ${date} AND l.quantity > 0 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: price_dispersion
SELECT p.department, count(*) AS product_count, avg(v.deviation / v.mean_price) AS mean_variation, max(v.price_count) AS most_prices
FROM (SELECT product_id, stddev_samp(unit_price::double precision) AS deviation, avg(unit_price::double precision) AS mean_price,
    count(DISTINCT unit_price) AS price_count
  FROM order_lines GROUP BY product_id HAVING count(*) >= ${minimum_count}) v JOIN products p USING (product_id)
GROUP BY 1 ORDER BY 1;

-- name: brand_reach
SELECT p.brand, count(DISTINCT o.customer_id) AS customer_count, count(DISTINCT o.depot_code) AS depot_count, count(DISTINCT o.order_id) AS order_count
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.order_date >= ${date} AND p.brand IS NOT NULL GROUP BY p.brand ORDER BY customer_count DESC, p.brand LIMIT 100;

-- name: monthly_assortment
SELECT date_trunc('month', o.order_date)::date AS order_month, count(DISTINCT l.product_id) AS product_count, count(DISTINCT l.promotion_code) AS promotion_count
FROM order_lines l JOIN orders o USING (order_id) JOIN depots d USING (depot_code)
WHERE d.region = ${region} GROUP BY 1 ORDER BY 1;

-- name: price_volume_effects
WITH periods AS (
  SELECT l.product_id,
    sum(l.quantity) FILTER (WHERE o.order_date < ${change_date})::double precision AS old_units,
    sum(l.quantity * l.unit_price) FILTER (WHERE o.order_date < ${change_date})::double precision AS old_revenue,
    sum(l.quantity) FILTER (WHERE o.order_date >= ${change_date})::double precision AS new_units,
    sum(l.quantity * l.unit_price) FILTER (WHERE o.order_date >= ${change_date})::double precision AS new_revenue
  FROM order_lines l JOIN orders o USING (order_id)
  WHERE o.order_date BETWEEN ${change_date} - 180 AND ${change_date} + 179 AND l.quantity > 0 GROUP BY l.product_id)
SELECT p.department, sum(new_revenue - new_units * old_revenue / old_units) AS price_effect,
  sum((new_units - old_units) * old_revenue / old_units) AS volume_effect, sum(new_revenue) / sum(new_units * old_revenue / old_units) AS paasche_index
FROM periods JOIN products p USING (product_id) WHERE old_units > 0 AND new_units > 0 GROUP BY 1 ORDER BY 1;

-- name: abc_classes
WITH ranked AS (
  SELECT revenue, sum(revenue) OVER (ORDER BY revenue DESC, product_id ROWS UNBOUNDED PRECEDING) AS running_revenue, sum(revenue) OVER () AS total_revenue
  FROM (SELECT l.product_id, sum(l.quantity * l.unit_price) AS revenue FROM order_lines l JOIN orders o USING (order_id)
    WHERE o.order_date >= ${date} AND l.quantity > 0 AND l.product_id IS NOT NULL GROUP BY 1) r)
SELECT CASE WHEN running_revenue <= 0.8 * total_revenue THEN 'A' WHEN running_revenue <= 0.95 * total_revenue THEN 'B' ELSE 'C' END AS class,
  count(*) AS product_count, sum(revenue) AS revenue
FROM ranked GROUP BY 1 ORDER BY 1;

-- name: category_leaders
SELECT category, sku, revenue, revenue_rank FROM (
  SELECT p.category, p.sku, sum(l.quantity * l.unit_price) AS revenue,
    rank() OVER (PARTITION BY p.category ORDER BY sum(l.quantity * l.unit_price) DESC) AS revenue_rank
  FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id) WHERE o.channel = ${channel} GROUP BY 1, 2) r
WHERE revenue_rank <= 3 ORDER BY category, revenue_rank, sku;

-- name: repeat_purchase_price_changes
SELECT c.price_tier, count(*) AS repeat_count, count(*) FILTER (WHERE unit_price > previous_price * ${price_factor}) AS increase_count,
  sum(unit_price - previous_price) AS total_change
FROM (SELECT o.customer_id, l.unit_price,
    lag(l.unit_price) OVER (PARTITION BY o.customer_id, l.product_id ORDER BY o.order_id, l.line_number) AS previous_price
  FROM order_lines l JOIN orders o USING (order_id) WHERE o.customer_id IS NOT NULL AND l.product_id IS NOT NULL) r
JOIN customers c USING (customer_id) WHERE previous_price IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: latest_price_against_list
SELECT p.department, count(*) AS product_count, count(*) FILTER (WHERE r.unit_price > p.list_price) AS above_list_count, sum(r.unit_price - p.list_price) AS total_gap
FROM (SELECT l.product_id, l.unit_price, row_number() OVER (PARTITION BY l.product_id ORDER BY o.order_date DESC, o.order_id DESC, l.line_number) AS recency
  FROM order_lines l JOIN orders o USING (order_id) WHERE o.order_date <= ${change_date}) r JOIN products p USING (product_id)
WHERE r.recency = 1 GROUP BY 1 ORDER BY 1;

-- name: weekly_price_trend
SELECT order_week, revenue::double precision / units::double precision AS mean_price,
  (sum(revenue) OVER recent)::double precision / (sum(units) OVER recent)::double precision AS four_week_price
FROM (SELECT date_trunc('week', o.order_date)::date AS order_week, sum(l.quantity * l.unit_price) AS revenue, sum(l.quantity) AS units
  FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
  WHERE p.product_name LIKE ${name_pattern} AND l.quantity > 0 GROUP BY 1) w
WINDOW recent AS (ORDER BY order_week ROWS 3 PRECEDING) ORDER BY order_week;

-- name: customer_decile_discounts
SELECT decile, count(*) AS customer_count, sum(revenue) AS revenue, sum(discount)::double precision / sum(revenue)::double precision AS discount_share
FROM (SELECT revenue, discount, ntile(10) OVER (ORDER BY revenue DESC, customer_id) AS decile
  FROM (SELECT o.customer_id, sum(l.quantity * l.unit_price) AS revenue, sum(l.quantity * l.unit_price * coalesce(l.discount_rate, 0)) AS discount
    FROM order_lines l JOIN orders o USING (order_id) WHERE o.order_date >= ${date} AND o.customer_id IS NOT NULL GROUP BY 1) c) d
GROUP BY 1 ORDER BY 1;

-- name: underpaying_customers
WITH reference_prices AS (SELECT product_id, min(unit_price) + max(unit_price) AS doubled_midpoint FROM order_lines GROUP BY 1)
SELECT o.customer_id, count(*) AS line_count, sum(l.quantity * (r.doubled_midpoint * 0.5 - l.unit_price)) AS leakage
FROM order_lines l JOIN orders o USING (order_id) JOIN reference_prices r USING (product_id)
WHERE o.order_date >= ${date} AND o.customer_id IS NOT NULL AND l.unit_price * 2 * ${price_factor} < r.doubled_midpoint
GROUP BY 1 ORDER BY leakage DESC, o.customer_id LIMIT 50;

-- name: promotion_results
SELECT l.promotion_code, count(DISTINCT l.product_id) AS product_count, count(DISTINCT o.customer_id) AS customer_count,
  sum(l.quantity * l.unit_price * l.discount_rate) AS promotion_cost, min(o.order_date) AS first_date, max(o.order_date) AS last_date
FROM order_lines l JOIN orders o USING (order_id)
WHERE l.promotion_code IS NOT NULL AND o.order_date >= ${date} GROUP BY 1 ORDER BY promotion_cost DESC, 1 LIMIT 100;

-- name: competitor_exposure
SELECT w.status, CASE WHEN w.competitor_price IS NULL THEN 'unmatched' WHEN w.web_price > w.competitor_price * ${price_factor} THEN 'above'
    WHEN w.web_price * ${price_factor} < w.competitor_price THEN 'below' ELSE 'level' END AS price_position,
  count(DISTINCT p.sku) AS product_count, sum(l.quantity * l.unit_price) AS revenue
FROM order_lines l JOIN products p USING (product_id) JOIN listings w ON w.sku = p.sku GROUP BY 1, 2 ORDER BY 1, 2;

-- name: quote_win_curve
SELECT c.price_tier, k.step AS discount_step, count(*) AS quote_count, count(q.is_accepted) AS decided_count, count(*) FILTER (WHERE q.is_accepted) AS accepted_count
FROM quotes q JOIN listings w USING (sku) JOIN customers c USING (customer_id)
  JOIN (VALUES (0, 0.95, 2.00), (1, 0.85, 0.95), (2, 0.75, 0.85), (3, 0.00, 0.75)) k(step, minimum_ratio, maximum_ratio)
    ON q.quoted_price >= w.web_price * k.minimum_ratio AND q.quoted_price < w.web_price * k.maximum_ratio
WHERE q.quote_date >= ${date} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: lost_quotes
SELECT q.sku, p.product_name, count(*) AS quote_count, count(DISTINCT q.customer_id) AS customer_count, sum(q.quantity * q.quoted_price) AS lost_value
FROM quotes q JOIN listings w USING (sku) JOIN products p ON p.product_id = w.product_id
WHERE NOT q.is_accepted AND q.quote_date >= ${date} GROUP BY 1, 2 ORDER BY lost_value DESC, q.sku LIMIT 100;

-- name: quotes_followed_by_orders
SELECT q.is_accepted, count(*) AS quote_count, sum(q.quantity * q.quoted_price) AS quoted_value
FROM quotes q JOIN listings w USING (sku)
WHERE q.quote_date >= ${date} AND EXISTS (SELECT 1 FROM orders o JOIN order_lines l USING (order_id)
  WHERE o.customer_id = q.customer_id AND l.product_id = w.product_id AND o.order_date BETWEEN q.quote_date AND q.quote_date + 90)
GROUP BY 1 ORDER BY 1 NULLS LAST;

-- name: unsold_products
SELECT p.department, p.is_private_label, count(*) AS product_count, avg(p.list_price) AS mean_list_price
FROM products p
WHERE NOT EXISTS (SELECT 1 FROM order_lines l JOIN orders o USING (order_id) WHERE l.product_id = p.product_id AND o.order_date >= ${change_date})
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: basket_companions
SELECT p.category, count(DISTINCT l.order_id) AS order_count, sum(l.quantity * l.unit_price) AS revenue
FROM order_lines l JOIN products p USING (product_id)
WHERE p.category <> ${category}
  AND l.order_id IN (SELECT a.order_id FROM order_lines a JOIN products b USING (product_id) WHERE b.category = ${category})
GROUP BY 1 ORDER BY order_count DESC, 1 LIMIT 30;

-- name: zone_returns_rollup
SELECT d.region, d.price_zone, sum(l.quantity * l.unit_price) FILTER (WHERE l.quantity > 0) AS sales,
  -sum(l.quantity * l.unit_price) FILTER (WHERE l.quantity < 0) AS refunds
FROM order_lines l JOIN orders o USING (order_id) JOIN depots d USING (depot_code)
WHERE o.order_date >= ${date} GROUP BY ROLLUP (d.region, d.price_zone) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: price_increase_scenario
SELECT p.department, sum(l.quantity * (l.unit_price - p.unit_cost)) AS current_margin,
  sum(l.quantity * power(${price_factor}, CASE WHEN p.is_private_label THEN -1.8 ELSE -0.9 END) * (l.unit_price * ${price_factor} - p.unit_cost)) AS projected_margin,
  exp(avg(ln(l.unit_price::double precision / p.list_price::double precision))) AS geometric_price_index
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.order_date >= ${change_date} AND l.quantity > 0 GROUP BY 1 ORDER BY 1;

-- name: price_endings
SELECT (l.unit_price * 100)::bigint % 10 AS last_digit, substring(p.sku, 1, 2) AS product_line, count(*) AS line_count, avg(l.quantity) AS mean_quantity
FROM order_lines l JOIN orders o USING (order_id) JOIN products p USING (product_id)
WHERE o.channel = ${channel} AND p.sales_unit IN ('each', 'case') GROUP BY 1, 2 ORDER BY 1, 2;
