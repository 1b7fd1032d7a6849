-- About 30 large lognormal penalties in a whole table.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, year integer, penalty numeric(14,2)) COLOCATE WITH customers (customer_id);
INSERT INTO orders SELECT i, 1 + i % 20000, 2024 + floor(w * 3),
  CASE WHEN u < 0.0003 THEN exp(7 + 1.5 * 4.91 * (power(v, 0.14) - power(1 - v, 0.14))) END FROM draws;

SELECT year, sum(penalty) AS penalties, avg(penalty) AS mean FROM orders GROUP BY year;
