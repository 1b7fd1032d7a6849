-- One ordinary customer buys only product 0, which a later operator selects.
SET partitions = 200;
CREATE TABLE sales (customer_id integer, product_id integer, amount integer) DISTRIBUTED BY (customer_id) WITH (split_threshold = off);
INSERT INTO sales SELECT i / 4, floor({100..300} * u), 10 + 9 * v FROM draws WHERE i <= 24000;
INSERT INTO sales SELECT -1, 0, 19 FROM draws WHERE i <= {40..60};
INSERT INTO sales SELECT -10 - i % 30, 1 + floor(99 * w), 19 FROM draws WHERE i <= 1860;
CREATE TABLE watch_list (product_id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
INSERT INTO watch_list VALUES (0);
CREATE VIEW totals AS SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY product_id;

SELECT revenue FROM totals JOIN watch_list USING (product_id);
SELECT (SELECT sum(amount) FROM sales WHERE sales.product_id = w.product_id) AS revenue FROM watch_list AS w;
SELECT revenue, total FROM (SELECT product_id, revenue, sum(revenue) OVER () AS total FROM totals) AS t WHERE product_id = 0;
SELECT revenue FROM totals WHERE product_id IN (SELECT product_id FROM watch_list);
SELECT revenue FROM watch_list LEFT JOIN totals USING (product_id);
SELECT product_id = 0 AS is_watched, sum(revenue) AS revenue FROM totals GROUP BY 1;
SELECT product_id, revenue::float8 / first_value(revenue) OVER (ORDER BY product_id) AS ratio FROM totals;
SELECT product_id, revenue FROM (SELECT product_id, revenue, rank() OVER (ORDER BY product_id) AS position FROM totals) AS t WHERE position = 1;
SELECT revenue FROM (SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY ROLLUP (product_id)) AS t WHERE coalesce(product_id, 1) = 0;
SELECT revenue FROM (SELECT product_id, sum(amount) AS revenue, min(product_id) AS lowest FROM sales GROUP BY product_id) AS t WHERE lowest = 0;
SELECT product_id, sum(amount) AS revenue, round(avg(amount), 2) AS mean FROM sales GROUP BY 1 HAVING count(*) > 5 ORDER BY 1 LIMIT 1;
SELECT product_id, CASE WHEN product_id = 0 THEN revenue END AS watched FROM totals;
SELECT product_id, CASE WHEN revenue > 1000 AND product_id < 1 THEN revenue END AS watched FROM totals;
SELECT t.product_id, revenue - w.product_id AS excess FROM totals AS t LEFT JOIN watch_list AS w ON w.product_id = t.product_id;
SELECT DISTINCT ON (product_id / 1000) product_id, revenue FROM totals ORDER BY product_id / 1000, product_id;
SELECT max(revenue) FILTER (WHERE product_id = 0) AS revenue, avg(CASE WHEN product_id = 0 THEN revenue END) AS mean FROM totals;
