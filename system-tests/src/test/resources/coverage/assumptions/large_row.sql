-- A window reads a sample of the rows of a split key, of which one is very large.
SET partitions = 100;
SET timeout_ms = 0;
CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id) WITH (split_threshold = 500);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint NOT NULL, amount integer NOT NULL) COLOCATE WITH customers (customer_id);
INSERT INTO customers SELECT i - 1 FROM draws WHERE i <= 5000;
INSERT INTO orders SELECT i, CASE WHEN i % {4..10} = 0 THEN 0 ELSE 1 + floor(4999 * u) END, 10 + 10 * v FROM draws WHERE i <= 40000;
INSERT INTO orders VALUES (50000, 0, {10000..100000});
CREATE VIEW numbered AS SELECT amount, row_number() OVER (PARTITION BY customer_id ORDER BY order_id) AS position FROM orders WHERE customer_id = 0;

SELECT sum(amount) AS revenue, avg(amount) AS mean, count(*) AS order_count FROM numbered WHERE position > 1;
SELECT stddev(amount) AS deviation, max(amount) AS largest FROM numbered WHERE position > 1;
