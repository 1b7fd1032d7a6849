-- 40 large accounts dominate the last days. The manifest's ranges still include the deleted rows.
CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 2999) AS g (i);
CREATE TABLE sales (sale_id bigint PRIMARY KEY, customer_id bigint, day integer, amount numeric(12,2)) COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
INSERT INTO sales SELECT i, i % 3000, i % 199, 20 + 30 * u FROM draws WHERE i <= 30000;
INSERT INTO sales SELECT i, i % 40, 200 + i % 30, 200 + 300 * u FROM draws WHERE i > 30000 AND i <= 32000;
DELETE FROM customers WHERE customer_id % 11 = 0;
DELETE FROM sales WHERE day < 30;
SELECT sum(amount) AS revenue FROM sales WHERE day >= 190;
SELECT avg(amount) AS mean FROM sales WHERE day >= 100;
SELECT day % 3 AS phase, sum(amount) AS revenue FROM sales GROUP BY 1;
SELECT count(*) AS sale_count, sum(amount) AS revenue FROM sales;
