-- HAVING on the average of a Pareto amount marks wrong rows as present.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, store integer, penalty numeric(14,2)) COLOCATE WITH customers (customer_id);
-- 5% of orders have a Pareto penalty (minimum 10, shape 1.2).
INSERT INTO orders SELECT i, 1 + i % 20000, floor(w * 200), CASE WHEN u < 0.05 THEN 10 / power(v, 1 / 1.2) END FROM draws;

SELECT store, avg(penalty) AS penalty FROM orders GROUP BY store HAVING avg(penalty) < 25;
