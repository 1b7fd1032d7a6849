-- Sparse lognormal amounts: biased estimates, and misses once an average is selected too.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, rebate numeric(14,2)) COLOCATE WITH customers (customer_id);
-- 1% of orders have a lognormal rebate (median 55, sigma 2); the others have 0.
INSERT INTO orders SELECT i, 1 + i % 20000,
  CASE WHEN u < 0.01 THEN exp(4 + 2 * 4.91 * (power(v, 0.14) - power(1 - v, 0.14))) ELSE 0 END FROM draws;

SELECT sum(rebate) AS rebates FROM orders;

SELECT sum(rebate) AS rebates, avg(rebate) AS mean FROM orders;
