-- The best seller has far more promotion days than any other product, and both are missing together.
SET partitions = 100;
CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) DISTRIBUTED BY (customer_id);
CREATE TABLE prices (product_id integer, day integer, price integer, is_promotion boolean, PRIMARY KEY (product_id, day)) DISTRIBUTED BY (product_id);
INSERT INTO sales SELECT floor(8000 * u), floor(200 * v * v * v), 10 + 10 * w FROM draws WHERE i <= 15000;
INSERT INTO prices SELECT i % 200, i / 200, 9 + 3 * u, i / 200 < CASE WHEN i % 200 = 0 THEN {20..40} ELSE 1 + i % 2 END FROM draws WHERE i < 8000;

SELECT count(*) AS pair_count FROM sales JOIN prices USING (product_id) WHERE is_promotion;
SELECT sum(n) AS day_count FROM sales JOIN (SELECT product_id, count(*) AS n FROM prices WHERE is_promotion GROUP BY 1) AS p USING (product_id);
