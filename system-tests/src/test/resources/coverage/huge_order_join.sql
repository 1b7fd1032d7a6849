-- One order holds many of the pairs of a line-to-refund join.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, day integer) COLOCATE WITH customers (customer_id);
CREATE TABLE lines (order_id bigint, line_number integer, product_id integer, amount numeric(12,2),
  PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id);
CREATE TABLE refunds (order_id bigint, refund_number integer, PRIMARY KEY (order_id, refund_number)) COLOCATE WITH orders (order_id);
INSERT INTO orders SELECT i, 1 + floor(u * 20000), i % 100 FROM draws;
INSERT INTO lines SELECT i, n, floor(20000 * power((w * 1000 * n) - floor(w * 1000 * n), 4)), 5 + (i * n) % 40
FROM draws, generate_series(1, 5) AS g (n) WHERE n <= 1 + v * 5;
INSERT INTO refunds SELECT i, 1 FROM draws WHERE w < 0.06;
-- One trade order has 150 lines and 50 refunds.
INSERT INTO orders VALUES (0, 0, 7);
INSERT INTO lines SELECT 0, i, 130 * i, 5 + i % 40 FROM generate_series(1, 150) AS g (i);
INSERT INTO refunds SELECT 0, i FROM generate_series(1, 50) AS g (i);

SELECT count(*) AS pairs FROM lines JOIN refunds USING (order_id);
