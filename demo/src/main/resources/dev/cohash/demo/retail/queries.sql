-- name: discount_cost
SELECT sum(unit_price * quantity * discount) AS discount_cost
FROM line_items
WHERE discount BETWEEN ${discount} AND ${discount} + 0.10 AND quantity <= ${quantity};

-- name: discount_summary
SELECT discount, sum(quantity) AS units, sum(unit_price * quantity) AS gross,
       sum(unit_price * quantity * (1 - discount)) AS net, avg(unit_price) AS mean_price, count(*) AS line_count
FROM line_items
WHERE unit_price < ${high_price}
GROUP BY discount ORDER BY discount;

-- name: period_revenue
SELECT sum(amount) AS revenue, count(*) AS line_count, avg(amount) AS mean_line
FROM line_items JOIN orders USING (order_id)
WHERE order_date >= ${date} AND order_date < ${date} + 90;

-- name: monthly_segment_revenue
SELECT segment, date_trunc('month', order_date)::date AS month, sum(amount) AS revenue
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN customers c ON o.customer_id = c.customer_id
WHERE order_date >= ${date} AND order_date < ${date} + 365
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: category_region_margin
SELECT category, region, sum(amount - unit_cost * quantity) AS margin
FROM line_items l JOIN orders o ON l.order_id = o.order_id
  JOIN stores s ON o.store_id = s.store_id JOIN products p ON l.product_id = p.product_id
WHERE discount <= ${discount} + 0.20
GROUP BY category, region ORDER BY category, region;

-- name: category_margin_rate
SELECT category, sum(amount - unit_cost * quantity) / sum(amount) AS margin_rate
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN products p ON l.product_id = p.product_id
WHERE channel = ${channel} AND order_date >= ${date}
GROUP BY category ORDER BY category;

-- name: product_revenue
SELECT product_id, sum(amount) AS revenue
FROM line_items
WHERE unit_price < ${high_price}
GROUP BY product_id;

-- name: top_products
SELECT p.product_id, product_name, sum(amount) AS revenue
FROM line_items l JOIN products p ON l.product_id = p.product_id
WHERE category = ${category}
GROUP BY p.product_id, product_name ORDER BY revenue DESC, p.product_id LIMIT 10;

-- name: top_stores
SELECT store_id, sum(amount) AS revenue
FROM line_items JOIN orders USING (order_id)
WHERE order_date >= ${date}
GROUP BY store_id ORDER BY revenue DESC, store_id LIMIT 20;

-- name: deep_discount_brands
SELECT brand, avg(discount) AS mean_discount, sum(amount) AS revenue
FROM line_items l JOIN products p ON l.product_id = p.product_id
WHERE quantity <= ${quantity}
GROUP BY brand HAVING avg(discount) > ${mean_discount} ORDER BY brand;

-- name: realized_price
SELECT brand, sum(amount) / sum(quantity) AS realized_price, sum(list_price * quantity) / sum(quantity) AS mean_list_price
FROM line_items l JOIN products p ON l.product_id = p.product_id JOIN orders o ON l.order_id = o.order_id
WHERE category = ${category} AND order_date >= ${date}
GROUP BY brand ORDER BY brand;

-- name: promoted_share
SELECT extract(year FROM order_date) AS year, extract(quarter FROM order_date) AS quarter,
       100 * sum(CASE WHEN promotion_id IS NOT NULL THEN amount ELSE 0 END) / sum(amount) AS promoted_percent
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN stores s ON o.store_id = s.store_id
WHERE region = ${region}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: promotion_lift
SELECT promotion_kind, avg(quantity) AS mean_quantity, sum(unit_price * quantity - amount) AS discount_cost
FROM line_items l JOIN promotions m ON l.promotion_id = m.promotion_id
WHERE unit_price > ${low_price}
GROUP BY promotion_kind ORDER BY promotion_kind;

-- name: price_bands
SELECT CASE WHEN unit_price < ${low_price} THEN 'low' WHEN unit_price < ${high_price} THEN 'middle' ELSE 'high' END AS band,
       count(*) AS line_count, sum(amount) AS revenue
FROM line_items
GROUP BY 1 ORDER BY 1;

-- name: weekday_demand
SELECT extract(isodow FROM order_date) AS weekday, channel, sum(quantity) AS units
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN products p ON l.product_id = p.product_id
WHERE category = ${category}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: weekly_product_price
SELECT date_trunc('week', order_date)::date AS week, avg(unit_price * (1 - discount)) AS mean_price, sum(quantity) AS units
FROM line_items l JOIN orders o ON l.order_id = o.order_id
WHERE product_id = ${popular_product} AND order_date >= ${date} AND order_date < ${date} + 182
GROUP BY 1 ORDER BY 1;

-- name: daily_orders
SELECT order_date, count(*) AS order_count
FROM orders
WHERE order_date >= ${date} AND order_date < ${date} + 60 AND status <> 'cancelled'
GROUP BY order_date ORDER BY order_date;

-- name: guest_revenue
SELECT customer_id IS NULL AS is_guest, channel, sum(amount) AS revenue, avg(discount) AS mean_discount
FROM line_items JOIN orders USING (order_id)
WHERE order_date >= ${date}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: loyalty_discount
SELECT loyalty_tier, store_format, 1 - sum(amount) / sum(unit_price * quantity) AS effective_discount
FROM line_items l JOIN orders o ON l.order_id = o.order_id
  JOIN customers c ON o.customer_id = c.customer_id JOIN stores s ON o.store_id = s.store_id
WHERE segment = ${segment}
GROUP BY loyalty_tier, store_format ORDER BY loyalty_tier, store_format;

-- name: rare_segment_revenue
SELECT category, sum(amount) AS revenue
FROM line_items l JOIN orders o ON l.order_id = o.order_id
  JOIN customers c ON o.customer_id = c.customer_id JOIN products p ON l.product_id = p.product_id
WHERE segment = 'wholesale' AND order_date >= ${date}
GROUP BY category ORDER BY category;

-- name: discount_range
SELECT store_format, min(discount) AS least_discount, max(discount) AS deepest_discount, avg(discount) AS mean_discount
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN stores s ON o.store_id = s.store_id
WHERE order_date >= ${date}
GROUP BY store_format ORDER BY store_format;

-- name: below_cost_sales
SELECT category, count(*) AS line_count, sum(unit_cost * quantity - amount) AS loss
FROM line_items l JOIN products p ON l.product_id = p.product_id
WHERE unit_price * (1 - discount) < unit_cost AND quantity <= ${quantity}
GROUP BY category ORDER BY category;

-- name: year_over_year
SELECT category,
       sum(CASE WHEN order_date >= ${date} + 365 THEN amount END) / sum(CASE WHEN order_date < ${date} + 365 THEN amount END) AS growth
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN products p ON l.product_id = p.product_id
WHERE order_date >= ${date} AND order_date < ${date} + 730
GROUP BY category ORDER BY category;

-- name: refund_reasons
SELECT reason, channel, count(*) AS return_count, sum(refund_amount) AS refunds
FROM returns JOIN orders USING (order_id)
WHERE return_date >= ${date}
GROUP BY reason, channel ORDER BY reason, channel;

-- name: signup_cohorts
SELECT extract(year FROM signup_date) AS cohort, sum(amount) AS revenue
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN customers c ON o.customer_id = c.customer_id
WHERE loyalty_tier = ${tier} AND order_date >= ${date}
GROUP BY 1 ORDER BY 1;

-- name: store_category_revenue
SELECT store_id, category, sum(amount) AS revenue, sum(quantity) AS units
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN products p ON l.product_id = p.product_id
WHERE order_date >= ${date}
GROUP BY store_id, category;

-- name: high_spenders
SELECT segment, count(*) AS customer_count
FROM (SELECT customer_id, sum(amount) AS spend FROM line_items JOIN orders USING (order_id) GROUP BY customer_id) spending
  JOIN customers USING (customer_id)
WHERE spend > ${spend}
GROUP BY segment ORDER BY segment;

-- name: basket_size
SELECT channel, avg(order_total) AS mean_order, avg(line_count) AS mean_line_count
FROM (SELECT order_id, sum(amount) AS order_total, count(*) AS line_count FROM line_items GROUP BY order_id) baskets
  JOIN orders USING (order_id)
WHERE order_date >= ${date}
GROUP BY channel ORDER BY channel;

-- name: category_buyers
SELECT category, count(DISTINCT customer_id) AS buyer_count
FROM line_items l JOIN orders o ON l.order_id = o.order_id JOIN products p ON l.product_id = p.product_id
WHERE order_date >= ${date} AND order_date < ${date} + 90
GROUP BY category ORDER BY category;

-- name: promoted_orders
SELECT region, count(*) AS order_count
FROM orders o JOIN stores s ON o.store_id = s.store_id
WHERE order_date >= ${date}
  AND EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.order_id AND discount >= ${discount} + 0.10)
GROUP BY region ORDER BY region;

-- name: lapsed_customers
SELECT loyalty_tier, count(*) AS customer_count
FROM customers c
WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND order_date >= ${date} + 365)
GROUP BY loyalty_tier ORDER BY loyalty_tier;

-- name: above_average_lines
SELECT channel, count(*) AS line_count, sum(amount) AS revenue
FROM line_items JOIN orders USING (order_id)
WHERE amount > (SELECT avg(amount) FROM line_items WHERE quantity <= ${quantity})
GROUP BY channel ORDER BY channel;

-- name: return_rate
SELECT category, sum(refund_amount) / sum(amount) AS refund_rate
FROM line_items l JOIN products p ON l.product_id = p.product_id
  LEFT JOIN returns r ON r.order_id = l.order_id AND r.line_number = l.line_number
WHERE unit_price > ${low_price}
GROUP BY category ORDER BY category;

-- name: median_line
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::double precision) AS median_amount
FROM line_items JOIN orders USING (order_id)
WHERE order_date >= ${date} AND order_date < ${date} + 90
GROUP BY channel ORDER BY channel;

-- name: category_share
SELECT category, sum(amount) AS revenue, sum(amount) / sum(sum(amount)) OVER () AS revenue_share
FROM line_items l JOIN orders o ON l.order_id = o.order_id
  JOIN stores s ON o.store_id = s.store_id JOIN products p ON l.product_id = p.product_id
WHERE region = ${region}
GROUP BY category ORDER BY category;

-- name: discount_elasticity
SELECT category, regr_slope(quantity, discount) AS units_per_discount, stddev_samp(discount) AS discount_spread
FROM line_items l JOIN products p ON l.product_id = p.product_id
WHERE unit_price < ${high_price}
GROUP BY category ORDER BY category;

-- name: revenue_by_text_expression
SELECT segment, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id)
  JOIN customers USING (customer_id) WHERE channel || '-' || status LIKE ${pattern}
  GROUP BY 1;

-- name: buyers_by_category
SELECT category, count(DISTINCT customer_id) AS buyers FROM line_items JOIN orders USING (order_id)
  JOIN products USING (product_id) WHERE order_date >= ${last_year} GROUP BY 1;

-- name: monthly_buyers
SELECT date_trunc('month', order_date)::date m, count(DISTINCT customer_id) AS buyers
  FROM orders GROUP BY 1;

-- name: products_by_store
SELECT store_id, count(DISTINCT product_id) AS products FROM line_items
  JOIN orders USING (order_id) WHERE order_date >= ${last_quarter} GROUP BY 1;

-- name: promotion_share_bands
SELECT round(sh, 1) b, count(*) AS customers FROM (SELECT customer_id, avg(CASE WHEN promotion_id IS NULL THEN 0.0 ELSE 1.0 END) sh
  FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${last_year}
  GROUP BY 1) x GROUP BY 1 HAVING count(*) > ${band_size};

-- name: orders_above_own_average
WITH t AS (SELECT order_id, customer_id, sum(amount) a FROM line_items JOIN orders USING (order_id)
  WHERE order_date >= ${last_year} GROUP BY 1,2) SELECT count(*) AS order_count
  FROM t WHERE a > 2*(SELECT avg(a) FROM t u WHERE u.customer_id = t.customer_id);

-- name: days_between_orders
SELECT channel, avg(g) AS mean_days FROM (SELECT channel, order_date - lag(order_date) OVER (PARTITION BY customer_id ORDER BY order_date, order_id) g
  FROM orders WHERE customer_id IS NOT NULL) x GROUP BY 1;

-- name: first_order_channel
SELECT channel, count(*) AS customers FROM (SELECT channel, row_number() OVER (PARTITION BY customer_id ORDER BY order_date, order_id) r
  FROM orders WHERE customer_id IS NOT NULL) x WHERE r = 1 GROUP BY 1;

-- name: repurchase_price_ratio
SELECT avg(unit_price/nullif(p,0)) AS price_ratio FROM (SELECT unit_price, lag(unit_price) OVER (PARTITION BY customer_id, product_id ORDER BY order_date, order_id, line_number) p
  FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${last_year}
  AND customer_id IS NOT NULL) x;

-- name: cohort_retention
SELECT extract(year FROM f) y, extract(year FROM order_date) z, count(DISTINCT customer_id) AS customers
  FROM orders JOIN (SELECT customer_id, min(order_date) f FROM orders GROUP BY 1) x USING (customer_id)
  GROUP BY 1,2;

-- name: category_affinity
SELECT p.category c1, q.category c2, count(*) AS pair_count FROM line_items a
  JOIN line_items b ON a.order_id = b.order_id AND a.line_number < b.line_number
  JOIN orders o ON o.order_id = a.order_id JOIN products p ON p.product_id = a.product_id
  JOIN products q ON q.product_id = b.product_id WHERE order_date >= ${last_quarter}
  GROUP BY 1,2;

-- name: price_percentile
SELECT category, percentile_cont(${fraction}) WITHIN GROUP (ORDER BY unit_price::double precision) AS price
  FROM line_items JOIN products USING (product_id) GROUP BY 1;

-- name: median_basket
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY a::double precision) AS median_amount FROM (SELECT order_id, sum(amount) a
  FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${last_year}
  GROUP BY 1) x;

-- name: category_elasticity
SELECT category, regr_slope(ln(q), ln(p)) AS elasticity FROM (SELECT product_id, date_trunc('month', order_date) w, sum(quantity) q, sum(amount)/sum(quantity) p
  FROM line_items JOIN orders USING (order_id) WHERE order_date >= ${last_year}
  GROUP BY 1,2) x JOIN products USING (product_id) WHERE p > 0 GROUP BY 1;

-- name: top_customers
SELECT customer_id, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id)
  WHERE order_date >= ${last_year} AND customer_id IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: overall_margin
SELECT (sum(amount) - sum(quantity * unit_cost)) / sum(amount) AS margin
  FROM line_items JOIN products USING (product_id);

-- name: two_distinct_counts
SELECT channel, count(DISTINCT customer_id) AS buyers, count(DISTINCT product_id) AS products
  FROM line_items JOIN orders USING (order_id) GROUP BY 1;

-- name: returning_share
SELECT loyalty_tier, count(DISTINCT c.customer_id) AS customers, count(DISTINCT o.customer_id) AS buyers
  FROM customers c LEFT JOIN orders o ON o.customer_id = c.customer_id AND order_date >= ${last_month}
  GROUP BY 1;

-- name: never_returned
SELECT segment, count(*) AS customers FROM customers c WHERE EXISTS (SELECT 1
  FROM orders o WHERE o.customer_id = c.customer_id) AND NOT EXISTS (SELECT 1
  FROM orders o JOIN returns r USING (order_id) WHERE o.customer_id = c.customer_id)
  GROUP BY 1;

-- name: dearest_line_last_week
SELECT channel, sum(amount) AS revenue FROM line_items l JOIN orders o USING (order_id)
  WHERE order_date >= ${last_week} AND unit_price = (SELECT max(unit_price)
  FROM line_items x WHERE x.order_id = l.order_id) GROUP BY 1;

-- name: line_price_spread
SELECT category, stddev(unit_price / list_price) AS spread, regr_slope(ln(quantity), ln(unit_price)) AS slope
  FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id)
  WHERE order_date >= ${last_quarter} GROUP BY 1;

-- name: abc_classes
SELECT CASE WHEN share <= ${fraction} THEN 'A' WHEN share <= 0.95 THEN 'B' ELSE 'C' END AS class, count(*) AS products
  FROM (SELECT sum(revenue) OVER (ORDER BY revenue DESC, product_id) / sum(revenue) OVER () AS share
  FROM (SELECT product_id, sum(amount) AS revenue FROM line_items GROUP BY 1) p) s
  GROUP BY 1;

-- name: best_day_by_category
SELECT category, avg(units) AS mean_units, max(units) AS best_units FROM (SELECT category, order_date, sum(quantity) AS units
  FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id)
  GROUP BY 1, 2) d GROUP BY 1;
