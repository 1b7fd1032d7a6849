-- Even data, on which each of these values was shown too high or too low. It must be unbiased, or have only bounds.
SET partitions = 200;
SET judges_bias = 1;
CREATE TABLE sales (sale_id bigint, store integer, product_id integer, month integer, amount float8) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 4, floor(400 * u), floor(12 * w), 10 + 20 * v FROM draws WHERE i <= 24000;
CREATE TABLE products (product_id integer PRIMARY KEY, sku text);
INSERT INTO products SELECT i - 1, 'SKU-' || (i - 1) FROM draws WHERE i <= 400;
CREATE TABLE returns (buyer bigint, refund integer) DISTRIBUTED BY (buyer);
INSERT INTO returns SELECT i, 10 FROM draws WHERE i <= 24000 AND u < 0.3;
CREATE VIEW means AS SELECT avg(amount) FILTER (WHERE store = 0) AS a, avg(amount) FILTER (WHERE store = 1) AS b FROM sales;

SELECT a * a - 2 * a * b + b * b AS square FROM means;
SELECT a - b - b * ln(a / b) AS deviance FROM means;
SELECT (a + b) / 2 - sqrt(a * b) AS gap FROM means;
SELECT ln(a / b) * ln(a / b) AS product, power(ln(a / b), 2) AS square, (a - b) * ln(a / b) AS divergence FROM means;
SELECT aa - 2 * ab + bb AS square
FROM (SELECT a * a AS aa FROM means) AS x, (SELECT a * b AS ab FROM means) AS y, (SELECT b * b AS bb FROM means) AS z;
SELECT (SELECT avg(amount) FROM sales WHERE store = 0) / (SELECT avg(amount) FROM sales WHERE store = 1)
  + (SELECT avg(amount) FROM sales WHERE store = 1) / (SELECT avg(amount) FROM sales WHERE store = 0) - 2 AS excess;
SELECT 1 / (a - b) AS inverse, 1 / ln(a / b) AS elasticity, 1 / (a - 20) AS excess FROM means;
SELECT 1 / ((SELECT avg(amount) FROM sales WHERE store = 0) - (SELECT avg(amount) FROM sales WHERE store = 1)) AS inverse;
SELECT sum(amount) / (sum(amount) FILTER (WHERE store = 0) - sum(amount) FILTER (WHERE store = 1)) AS inverse FROM sales;
SELECT sum(amount) / count(*) FILTER (WHERE sale_id % 2400 = 0) AS quotient FROM sales;
SELECT sum(amount) AS revenue FROM sales WHERE sale_id % {400..600} = 0;
SELECT CASE WHEN sale_id % {400..600} = 0 THEN -1 ELSE product_id % 100 END AS kind, count(*) AS sale_count FROM sales GROUP BY 1;
SELECT sum(amount) AS revenue FROM sales JOIN products USING (product_id) WHERE sku = 'SKU-3';
SELECT sum(refund) AS refunds FROM returns JOIN sales ON buyer + 0 = sale_id WHERE store = 3;
SELECT step, lag(sum(amount)) OVER (ORDER BY step) AS previous
FROM (SELECT CASE WHEN sale_id = 77 THEN 5 ELSE 2 * month END AS step, amount FROM sales) AS s GROUP BY step;
