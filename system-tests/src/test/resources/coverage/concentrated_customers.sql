-- A few customers each buy only one product, in many ordinary lines. Nothing in the other customers' rows resembles that.

CREATE TABLE products (product_id integer PRIMARY KEY, price numeric(10,2)) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i - 1, CASE WHEN i = 8 THEN 3000 ELSE 10 + 20 * u END FROM draws WHERE i <= 200;
-- Two such customers share a product.
CREATE TABLE sales (customer_id integer, product_id integer, store_id integer, amount numeric(10,2), rebate numeric(10,2)) DISTRIBUTED BY (customer_id) WITH (split_threshold = off);
INSERT INTO sales SELECT i / 4, floor(200 * u), floor(20 * w), 10 + 10 * v, -v FROM draws WHERE i <= 12000;
INSERT INTO sales SELECT -1 - i % 2, 7, 40 + i, 19 + v, -1 FROM draws WHERE i <= 100;
CREATE VIEW totals AS SELECT product_id, sum(amount) AS revenue, sum(rebate) AS rebates, count(*) AS lines FROM sales GROUP BY product_id;
-- Seven have a product each.
CREATE TABLE orders (customer_id integer, product_id integer, amount numeric(10,2)) DISTRIBUTED BY (customer_id) WITH (split_threshold = off);
INSERT INTO orders SELECT i / 4, floor(200 * u), 10 + 10 * v FROM draws WHERE i <= 12000;
INSERT INTO orders SELECT -1 - i % 7, i % 7, 39 + v FROM draws WHERE i <= 350;
CREATE VIEW volumes AS SELECT sum(amount) AS revenue FROM orders GROUP BY product_id;

SELECT max(revenue) AS revenue FROM totals;
SELECT min(rebates) AS rebates, max(lines) AS lines FROM totals;
SELECT max(stores) AS stores FROM (SELECT count(DISTINCT store_id) AS stores FROM sales GROUP BY product_id) AS g;
SELECT max(median) AS median FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM sales GROUP BY product_id) AS g;
SELECT sum(lines * price) AS list_revenue, corr(lines, price) AS correlation FROM totals JOIN products USING (product_id);
SELECT count(*) FILTER (WHERE revenue > 2200) AS products FROM volumes;
SELECT floor(revenue / 2200) AS band, count(*) AS products FROM volumes GROUP BY 1;
SELECT count(*) AS products FROM (SELECT percentile_cont(0.8) WITHIN GROUP (ORDER BY amount) AS amount FROM orders GROUP BY product_id) AS g WHERE amount > 30;
SELECT sum(lines * price) AS list_revenue FROM (SELECT product_id, lines FROM totals UNION ALL SELECT 0, 1) AS u JOIN products USING (product_id);
SELECT product_id, lines FROM totals JOIN products USING (product_id) ORDER BY price DESC LIMIT 1;
SELECT sum(lines) FILTER (WHERE product_id = 7) AS lines FROM (SELECT product_id, lines FROM totals UNION ALL SELECT 0, 1) AS u;
