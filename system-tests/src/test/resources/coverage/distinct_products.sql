-- One order holds many of a day's distinct products.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, day integer) COLOCATE WITH customers (customer_id);
CREATE TABLE lines (order_id bigint, line_number integer, product_id integer, amount numeric(12,2),
  PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id);
INSERT INTO orders SELECT i, 1 + floor(u * 20000), i % 100 FROM draws;
INSERT INTO lines SELECT i, n, floor(20000 * power((w * 1000 * n) - floor(w * 1000 * n), 4)), 5 + (i * n) % 40
FROM draws, generate_series(1, 5) AS g (n) WHERE n <= 1 + v * 5;
-- One trade order on day 7 has 300 different products.
INSERT INTO orders VALUES (0, 0, 7);
INSERT INTO lines SELECT 0, i, 65 * i, 5 + i % 40 FROM generate_series(1, 300) AS g (i);

SELECT count(DISTINCT product_id) AS products FROM lines JOIN orders USING (order_id) WHERE day = 7;
