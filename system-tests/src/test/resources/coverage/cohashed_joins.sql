-- Three tables are hashed on the product. Sales are skewed, and offers follow other products.

CREATE TABLE sales (sku integer, day integer, quantity integer, amount numeric(12,2)) DISTRIBUTED BY (sku);
CREATE TABLE offers (sku bigint, day integer, seller text, price numeric(12,2)) DISTRIBUTED BY (sku);
CREATE TABLE recalls (sku integer PRIMARY KEY, fee numeric(12,2)) DISTRIBUTED BY (sku);
INSERT INTO sales SELECT floor(20000 * u * u), floor(v * 10), 1 + i % 4, 5 + 60 * w * w FROM draws;
INSERT INTO offers SELECT 24000 - floor(24000 * v * v), floor(w * 10), 's' || i % 5, 5 + 60 * u FROM draws WHERE i <= 60000;
INSERT INTO recalls SELECT i, 1 + 9 * v FROM draws WHERE i <= 30000 AND u < 0.02;

SELECT count(*) AS pairs, sum(quantity * price) AS value, avg(amount - price) AS gap FROM sales JOIN offers USING (sku, day);
SELECT seller, count(*) AS pairs, sum(amount) AS revenue FROM sales JOIN offers USING (sku) GROUP BY seller;
SELECT day, count(*) AS lines, sum(coalesce(fee, 1)) AS fees FROM sales LEFT JOIN recalls USING (sku) GROUP BY day;
SELECT count(*) AS lines, sum(fee) AS fees FROM recalls LEFT JOIN sales USING (sku);
SELECT count(*) AS lines, sum(price) AS prices FROM recalls FULL JOIN offers USING (sku);
SELECT count(DISTINCT sku) AS products, sum(amount) AS revenue FROM sales s WHERE NOT EXISTS (SELECT 1 FROM offers o WHERE o.sku = s.sku);
SELECT count(*) AS products, sum(n) AS events
FROM (SELECT sku, count(*) AS n FROM (SELECT sku FROM recalls UNION ALL SELECT sku FROM sales) AS e GROUP BY sku) AS p;
