-- Run as admin before the first dbt build.
CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text) DISTRIBUTED BY (customer_id);
CREATE TABLE sales (sale_id bigint PRIMARY KEY, customer_id bigint, product_id integer, day date, amount numeric(12,2))
  COLOCATE WITH customers (customer_id);
INSERT INTO customers VALUES (1, 'retail'), (2, 'business');
INSERT INTO sales VALUES (1, 1, 1, '2024-01-01', 9), (2, 2, 2, '2024-01-01', 20), (3, 1, 2, '2024-01-02', 25);
