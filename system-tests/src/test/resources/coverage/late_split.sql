-- Most orders of three split keys arrived before their split, and so are in three partitions.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id) WITH (split_threshold = 400);
INSERT INTO customers SELECT i FROM generate_series(0, 5000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, amount numeric(10,2)) COLOCATE WITH customers (customer_id);
INSERT INTO orders SELECT i, floor(v * CASE WHEN u < 0.1 THEN 3 ELSE 5000 END), 10 + 90 * w FROM draws WHERE i <= 20000;

SELECT count(*) AS order_count, sum(amount) AS revenue
FROM (SELECT amount, row_number() OVER (PARTITION BY customer_id ORDER BY order_id) AS position FROM orders) AS numbered
WHERE position > 100;

SELECT sum(position) AS positions
FROM (SELECT row_number() OVER (PARTITION BY customer_id ORDER BY order_id) AS position FROM orders) AS numbered;
