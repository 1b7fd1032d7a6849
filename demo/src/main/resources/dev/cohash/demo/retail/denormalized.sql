-- name: period_revenue
SELECT sum(amount) AS revenue, count(*) AS line_count, avg(amount) AS mean_line
FROM sales
WHERE order_date >= ${date} AND order_date < ${date} + 90;

-- name: monthly_segment_revenue
SELECT segment, date_trunc('month', order_date)::date AS month, sum(amount) AS revenue
FROM sales
WHERE order_date >= ${date} AND order_date < ${date} + 365 AND segment IS NOT NULL
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: category_region_margin
SELECT category, region, sum(amount - unit_cost * quantity) AS margin
FROM sales
WHERE discount <= ${discount} + 0.20
GROUP BY category, region ORDER BY category, region;

-- name: category_margin_rate
SELECT category, sum(amount - unit_cost * quantity) / sum(amount) AS margin_rate
FROM sales
WHERE channel = ${channel} AND order_date >= ${date}
GROUP BY category ORDER BY category;

-- name: top_products
SELECT product_id, product_name, sum(amount) AS revenue
FROM sales
WHERE category = ${category}
GROUP BY product_id, product_name ORDER BY revenue DESC, product_id LIMIT 10;

-- name: top_stores
SELECT store_id, sum(amount) AS revenue
FROM sales
WHERE order_date >= ${date}
GROUP BY store_id ORDER BY revenue DESC, store_id LIMIT 20;

-- name: deep_discount_brands
SELECT brand, avg(discount) AS mean_discount, sum(amount) AS revenue
FROM sales
WHERE quantity <= ${quantity}
GROUP BY brand HAVING avg(discount) > ${mean_discount} ORDER BY brand;

-- name: realized_price
SELECT brand, sum(amount) / sum(quantity) AS realized_price, sum(list_price * quantity) / sum(quantity) AS mean_list_price
FROM sales
WHERE category = ${category} AND order_date >= ${date}
GROUP BY brand ORDER BY brand;

-- name: promoted_share
SELECT extract(year FROM order_date) AS year, extract(quarter FROM order_date) AS quarter,
       100 * sum(CASE WHEN promotion_id IS NOT NULL THEN amount ELSE 0 END) / sum(amount) AS promoted_percent
FROM sales
WHERE region = ${region}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: promotion_lift
SELECT promotion_kind, avg(quantity) AS mean_quantity, sum(unit_price * quantity - amount) AS discount_cost
FROM sales
WHERE unit_price > ${low_price} AND promotion_kind IS NOT NULL
GROUP BY promotion_kind ORDER BY promotion_kind;

-- name: weekday_demand
SELECT extract(isodow FROM order_date) AS weekday, channel, sum(quantity) AS units
FROM sales
WHERE category = ${category}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: weekly_product_price
SELECT date_trunc('week', order_date)::date AS week, avg(unit_price * (1 - discount)) AS mean_price, sum(quantity) AS units
FROM sales
WHERE product_id = ${popular_product} AND order_date >= ${date} AND order_date < ${date} + 182
GROUP BY 1 ORDER BY 1;

-- name: guest_revenue
SELECT customer_id IS NULL AS is_guest, channel, sum(amount) AS revenue, avg(discount) AS mean_discount
FROM sales
WHERE order_date >= ${date}
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: loyalty_discount
SELECT loyalty_tier, store_format, 1 - sum(amount) / sum(unit_price * quantity) AS effective_discount
FROM sales
WHERE segment = ${segment}
GROUP BY loyalty_tier, store_format ORDER BY loyalty_tier, store_format;

-- name: rare_segment_revenue
SELECT category, sum(amount) AS revenue
FROM sales
WHERE segment = 'wholesale' AND order_date >= ${date}
GROUP BY category ORDER BY category;

-- name: discount_range
SELECT store_format, min(discount) AS least_discount, max(discount) AS deepest_discount, avg(discount) AS mean_discount
FROM sales
WHERE order_date >= ${date}
GROUP BY store_format ORDER BY store_format;

-- name: below_cost_sales
SELECT category, count(*) AS line_count, sum(unit_cost * quantity - amount) AS loss
FROM sales
WHERE unit_price * (1 - discount) < unit_cost AND quantity <= ${quantity}
GROUP BY category ORDER BY category;

-- name: year_over_year
SELECT category,
       sum(CASE WHEN order_date >= ${date} + 365 THEN amount END) / sum(CASE WHEN order_date < ${date} + 365 THEN amount END) AS growth
FROM sales
WHERE order_date >= ${date} AND order_date < ${date} + 730
GROUP BY category ORDER BY category;

-- name: signup_cohorts
SELECT extract(year FROM signup_date) AS cohort, sum(amount) AS revenue
FROM sales
WHERE loyalty_tier = ${tier} AND order_date >= ${date}
GROUP BY 1 ORDER BY 1;

-- name: store_category_revenue
SELECT store_id, category, sum(amount) AS revenue, sum(quantity) AS units
FROM sales
WHERE order_date >= ${date}
GROUP BY store_id, category;

-- name: high_spenders
SELECT segment, count(*) AS customer_count
FROM (SELECT any_value(segment) AS segment, sum(amount) AS spend FROM sales WHERE customer_id IS NOT NULL GROUP BY customer_id)
WHERE spend > ${spend}
GROUP BY segment ORDER BY segment;

-- name: basket_size
SELECT channel, avg(order_total) AS mean_order, avg(line_count) AS mean_line_count
FROM (SELECT any_value(channel) AS channel, sum(amount) AS order_total, count(*) AS line_count
      FROM sales WHERE order_date >= ${date} GROUP BY order_id)
GROUP BY channel ORDER BY channel;

-- name: category_buyers
SELECT category, count(DISTINCT customer_id) AS buyer_count
FROM sales
WHERE order_date >= ${date} AND order_date < ${date} + 90
GROUP BY category ORDER BY category;

-- name: promoted_orders
SELECT region, count(DISTINCT order_id) AS order_count
FROM sales
WHERE order_date >= ${date} AND discount >= ${discount} + 0.10
GROUP BY region ORDER BY region;

-- name: above_average_lines
SELECT channel, count(*) AS line_count, sum(amount) AS revenue
FROM sales
WHERE amount > (SELECT avg(amount) FROM sales WHERE quantity <= ${quantity})
GROUP BY channel ORDER BY channel;

-- name: return_rate
SELECT category, sum(refund_amount) / sum(amount) AS refund_rate
FROM sales l
  LEFT JOIN returns r ON r.order_id = l.order_id AND r.line_number = l.line_number
WHERE unit_price > ${low_price}
GROUP BY category ORDER BY category;

-- name: median_line
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::double precision) AS median_amount
FROM sales
WHERE order_date >= ${date} AND order_date < ${date} + 90
GROUP BY channel ORDER BY channel;

-- name: category_share
SELECT category, sum(amount) AS revenue, sum(amount) / sum(sum(amount)) OVER () AS revenue_share
FROM sales
WHERE region = ${region}
GROUP BY category ORDER BY category;

-- name: discount_elasticity
SELECT category, regr_slope(quantity, discount) AS units_per_discount, stddev_samp(discount) AS discount_spread
FROM sales
WHERE unit_price < ${high_price}
GROUP BY category ORDER BY category;
