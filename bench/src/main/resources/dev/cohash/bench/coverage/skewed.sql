-- name: total
SELECT sum(amount) AS total FROM even_sales;

-- name: half_total
SELECT sum(amount) AS total FROM even_sales WHERE store < 500;

-- name: nearly_all
SELECT sum(amount) AS total, count(*) AS sale_count FROM even_sales WHERE customer_id % 2000 <> 7;

-- name: region_sums
SELECT region, sum(amount) AS total FROM even_sales GROUP BY region;

-- name: region_counts
SELECT region, count(*) AS sale_count FROM even_sales GROUP BY region;

-- name: region_means
SELECT region, avg(amount) AS mean FROM even_sales GROUP BY region;

-- name: zipf_sums
SELECT product, sum(amount) AS total FROM even_sales GROUP BY product;

-- name: zipf_means
SELECT product, avg(amount) AS mean FROM even_sales GROUP BY product;

-- name: sums_of_3_customers
SELECT customer_id / 3 AS cohort, sum(amount) AS total FROM even_sales WHERE customer_id < 1500 GROUP BY 1;

-- name: sums_of_40_customers
SELECT customer_id / 40 AS cohort, sum(amount) AS total, count(*) AS sale_count FROM even_sales WHERE customer_id < 8000 GROUP BY 1;

-- name: means_of_40_customers
SELECT customer_id / 40 AS cohort, avg(amount) AS mean FROM even_sales WHERE customer_id < 8000 GROUP BY 1;

-- name: rare_flag_rate
SELECT customer_id / 400 AS cohort, avg(flag) AS rate FROM even_sales WHERE customer_id < 40000 GROUP BY 1;

-- name: signed_sums
SELECT region, sum(signed_amount) AS total FROM even_sales GROUP BY region;

-- name: pareto_sums
SELECT region, sum(pareto_amount) AS total FROM even_sales GROUP BY region;

-- name: top_equal_stores
SELECT store, sum(amount) AS total FROM even_sales GROUP BY store ORDER BY total DESC, store LIMIT 10;

-- name: having_equal_stores
SELECT store, avg(amount) AS mean FROM even_sales GROUP BY store HAVING avg(amount) > 60;

-- name: outlier_rows
SELECT region, sum(spiked_amount) AS total FROM even_sales GROUP BY region;

-- name: outlier_row_group
SELECT sum(spiked_amount) AS total, avg(spiked_amount) AS mean FROM even_sales WHERE region = 0;

-- name: outlier_expression
SELECT sum(spiked_amount * (1 - 0.5 * flag) + 1) AS total FROM even_sales WHERE region = 0;

-- name: outlier_product
SELECT sum(quantity * price) AS total FROM even_sales WHERE region = 0;

-- name: outlier_returns
SELECT sum(returned_amount) AS total FROM even_sales WHERE region = 0;

-- name: heavy_key_sums
SELECT region, sum(amount) AS total FROM heavy_sales GROUP BY region;

-- name: heavy_key_group
SELECT sum(amount) AS total, count(*) AS sale_count FROM heavy_sales WHERE region = 0;

-- name: heavy_keys_half_price
SELECT avg(amount) AS mean FROM heavy_sales;

-- name: heavy_key_median
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM heavy_sales WHERE region = 0;

-- name: split_key_sums
SELECT region, sum(amount) AS total FROM split_sales GROUP BY region;

-- name: split_key_group
SELECT sum(amount) AS total, count(*) AS sale_count FROM split_sales WHERE region = 0;

-- name: split_key_mean
SELECT avg(amount) AS mean FROM split_sales WHERE region = 0;

-- name: split_keys_half_price
SELECT avg(amount) AS mean FROM split_sales;

-- name: large_key_segment
SELECT sum(amount) AS total FROM large_key_sales WHERE customer_id % 500 = 0;

-- name: expensive_key_segment
SELECT sum(amount) AS total FROM large_key_sales WHERE customer_id % 500 = 1;

-- name: expensive_key_mean
SELECT avg(amount) AS mean FROM large_key_sales WHERE customer_id % 500 = 1;

-- name: named_keys
SELECT sum(amount) AS total FROM even_sales WHERE customer_id IN (11, 12, 13, 14, 15, 16, 17, 18, 19, 20);
