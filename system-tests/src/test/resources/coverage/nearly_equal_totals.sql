-- Comparisons of 41 nearly equal totals, which are decided by the largest of their errors.
CREATE TABLE sales (sale_id bigint PRIMARY KEY, store integer, paid numeric(10,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 41, 5 + i % 97 FROM generate_series(1, 100000) AS g (i);
CREATE VIEW stores AS SELECT store, sum(paid) AS revenue, avg(paid) AS mean FROM sales GROUP BY 1;
SELECT min(revenue) AS lowest, max(revenue) AS highest, max(mean) - min(mean) AS gap FROM stores;
SELECT CASE WHEN revenue > 140000 THEN 'large' ELSE 'small' END AS size, count(*) AS store_count FROM stores GROUP BY 1;
SELECT CASE WHEN revenue > 129500 THEN 'large' ELSE 'small' END AS size, count(*) AS store_count FROM stores GROUP BY 1;
SELECT count(*) FILTER (WHERE revenue > 129500) AS above, count(*) FILTER (WHERE revenue < 127000) AS below FROM stores;
SELECT count(*) AS store_count FROM stores WHERE revenue > 131000;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY revenue) AS median,
  percentile_disc(0.98) WITHIN GROUP (ORDER BY revenue) AS top FROM stores;
SELECT stddev(revenue) AS deviation FROM stores;
SELECT avg(abs(revenue - 129260)) AS distance, sum(greatest(revenue - 129500, 0)) AS excess FROM stores;
SELECT store, max(revenue) OVER () AS highest, revenue / min(revenue) OVER () AS ratio FROM stores;
SELECT store, rank() OVER (ORDER BY revenue) AS position, first_value(revenue) OVER (ORDER BY revenue) AS lowest FROM stores;
SELECT count(*) AS sale_total FROM sales WHERE store IN (SELECT store FROM stores WHERE revenue < 132000);
SELECT store < 20 AS is_north, bool_or(revenue > 132000) AS has_large FROM stores GROUP BY 1;
SELECT max(median) AS highest FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY paid) AS median FROM sales GROUP BY store) AS medians;
SELECT avg(power(revenue - 129260, 2)) AS variance FROM stores;
SELECT count(DISTINCT round(revenue, -2)) AS level_count FROM stores;
SELECT level FROM (VALUES (131000), (133000)) AS levels (level) WHERE EXISTS (SELECT 1 FROM stores WHERE revenue > level);
SELECT avg(lowest) AS mean_lowest FROM (SELECT min(sales) AS lowest FROM (SELECT store, count(*) AS sales FROM sales GROUP BY store, sale_id % 20) AS a GROUP BY store) AS b;
