-- A ratio or difference of two totals, of which the manifest caps only one.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE products (product_id integer PRIMARY KEY, price numeric(10,2), cost numeric(10,2)) DISTRIBUTED REPLICATED;
CREATE TABLE sales (sale_id bigint PRIMARY KEY, customer_id bigint, product_id integer REFERENCES products,
  quantity integer, discount numeric(12,2), amount numeric(12,2)) COLOCATE WITH customers (customer_id);
INSERT INTO products SELECT i, 2 + 60 * u * u, (2 + 60 * u * u) * (0.6 + 0.15 * v) FROM draws WHERE i <= 500;
INSERT INTO sales
SELECT i, 1 + floor(u * 20000), product_id, 1 + i % 3, (1 + i % 3) * price * rate, (1 + i % 3) * price * (1 - rate)
FROM (SELECT *, CASE WHEN w < 0.1 THEN 0.2 ELSE 0 END AS rate FROM draws) AS d
JOIN products ON product_id = (1 + floor(v * 500))::integer;

SELECT (sum(amount) - sum(quantity * cost)) / sum(amount) AS margin FROM sales JOIN products USING (product_id);

SELECT sum(quantity * price) - sum(amount) AS leakage FROM sales JOIN products USING (product_id);

SELECT sum(amount) FILTER (WHERE discount = 0) / sum(amount) AS full_price_share FROM sales;
