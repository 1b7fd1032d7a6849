-- There is no time for all groups, so a sample of them is read.
SET partitions = 100;
SET group_sample_bytes = 16384;
CREATE TABLE sales (sale_id bigint, product_id integer, day integer, amount integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, floor({500..1000} * u), floor(10 * v), 10 + 10 * w FROM draws WHERE i <= 60000;
CREATE VIEW totals AS SELECT product_id, day, sum(amount) AS revenue FROM sales GROUP BY product_id, day;

SELECT product_id, day, sum(revenue) OVER (PARTITION BY product_id ORDER BY day) AS running FROM totals;
SELECT product_id, day, sum(revenue) OVER (PARTITION BY product_id) AS total FROM totals;
SELECT product_id, sum(greatest(revenue, 0)) AS revenue FROM totals GROUP BY product_id;
