-- One bulk order is of the only expensive product, which decides every relation with the price.

CREATE TABLE products (product_id integer PRIMARY KEY, price numeric(10,2)) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i - 1, CASE WHEN i = 77 THEN 3000 ELSE 10 + 20 * u END FROM draws WHERE i <= 300;
CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, quantity integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 300, 1 + floor(3 * u) + i % 300 / 100 FROM draws WHERE i <= 18000;
INSERT INTO sales VALUES (0, 76, 120);
CREATE VIEW totals AS SELECT units, price FROM (SELECT product_id, sum(quantity) AS units FROM sales GROUP BY product_id) AS t JOIN products USING (product_id);

SELECT corr(units, price) AS correlation FROM totals;
SELECT regr_slope(units, price) AS slope FROM totals;
SELECT sum(units * price) AS revenue FROM totals;
