-- A customer of ordinary size dominates one product.

CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(0, 20000) AS g (i);
CREATE TABLE sales (sale_id bigint PRIMARY KEY, customer_id bigint, product_id integer,
  quantity integer, price numeric(8,2), amount numeric(12,2)) COLOCATE WITH customers (customer_id);
-- Customers 1 to 1,000 are trade customers, with half of the sales and about 1,500 of revenue each.
INSERT INTO sales SELECT i, 1 + floor(u * CASE WHEN i % 4 < 2 THEN 1000 ELSE 20000 END), floor(v * 500),
  1 + i % 2, 18 + floor(w * 5), (1 + i % 2) * (18 + floor(w * 5)) FROM draws;
-- Customer 0 is no larger (1,680), but buys only product 7: 10 units a month at a contract price.
INSERT INTO sales SELECT 100000 + i, 0, 7, 10, 14, 140 FROM generate_series(1, 12) AS g (i);

SELECT sum(amount) AS revenue FROM sales WHERE product_id = 7;

SELECT sum(amount) / sum(quantity) AS unit_price FROM sales WHERE product_id = 7;
