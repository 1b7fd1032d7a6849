-- The customers -1 to -3 have most pairs. Their buckets are cut off whenever they start.
SET partitions = 8;
SET costly_keys = 3;
CREATE TABLE sales (customer_id bigint, category integer, product_id integer, price integer) DISTRIBUTED BY (customer_id) WITH (split_threshold = off);
INSERT INTO sales SELECT i / 5, floor(10 * u), 100 + floor(100 * v), 100 + 100 * w FROM draws WHERE i <= 20000;
INSERT INTO sales SELECT 10000 + i / 50, floor(10 * v), 100 + floor(100 * w), 100 + 100 * u FROM draws WHERE i <= 40000;
INSERT INTO sales SELECT -1 - i % {1..3}, 0, i % 100, 150 + 50 * u FROM draws WHERE i <= {400..900};

SELECT count(*) AS pair_count FROM sales a JOIN sales b USING (customer_id) WHERE a.category = 0 AND b.category = 0;
SELECT category, sum(price) AS revenue, avg(price) AS mean FROM sales GROUP BY category;
SELECT DISTINCT product_id FROM sales ORDER BY product_id LIMIT 10;
SELECT product_id, rank() OVER (ORDER BY product_id) AS position FROM sales WHERE category = 0 GROUP BY product_id;
SELECT count(DISTINCT product_id) AS product_count, min(product_id) AS lowest, percentile_disc(0.05) WITHIN GROUP (ORDER BY product_id) AS early
FROM sales WHERE category = 0;
