-- Sales are hashed on the customer, prices on the product and stock on the store. A few products sell most.

CREATE TABLE sales (customer_id integer, referrer_id integer, sku integer, store integer, day integer, quantity integer,
  amount numeric(12,2)) DISTRIBUTED BY (customer_id);
CREATE TABLE prices (sku bigint, day integer, seller text, price numeric(12,2), PRIMARY KEY (sku, day, seller)) DISTRIBUTED BY (sku);
CREATE TABLE stock (store integer, sku integer, units integer, PRIMARY KEY (store, sku)) DISTRIBUTED BY (store, sku);
CREATE TABLE bonuses (customer_id integer PRIMARY KEY, bonus integer) DISTRIBUTED BY (customer_id);
INSERT INTO sales
SELECT floor(8000 * u), CASE WHEN i % 10 = 0 THEN i % 8000 ELSE floor(8000 * u) END, floor(2000 * v * v), i % 61, i % 5, 1 + i % 4, 5 + 60 * w * w
FROM draws WHERE i <= 30000;
INSERT INTO prices SELECT i % 2000, i / 2000 % 5, 's' || i / 10000, 5 + i % 50 + 10 * v FROM draws WHERE i < 30000 AND u < 0.6;
INSERT INTO stock SELECT (i + 60000 * n) / 2000, i % 2000, floor(40 * v) FROM draws, generate_series(0, 1) AS g (n) WHERE i < 60000 AND w < 0.9;
INSERT INTO bonuses SELECT i, floor(10 * u) FROM draws WHERE i <= 8000;

-- The broadcast input is partitioned by a join key.
SELECT count(*) AS pairs, sum(quantity * price) AS value, avg(amount - price) AS gap FROM sales JOIN prices USING (sku, day);
SELECT seller, count(*) AS pairs, avg(price) AS price FROM sales s JOIN prices USING (sku, day) WHERE price < amount GROUP BY seller;
SELECT sku, sum(quantity * price) AS value, min(price) AS lowest FROM sales JOIN prices USING (sku, day) WHERE sku % 100 = 1 GROUP BY sku;
SELECT s.day, count(*) AS lines, count(price) AS priced, sum(coalesce(price, amount)) AS value
FROM sales s LEFT JOIN prices p ON p.sku = s.sku AND p.day = s.day AND seller = 's1' GROUP BY s.day;
SELECT count(*) AS lines, sum(price) AS prices FROM sales LEFT JOIN prices USING (sku, day);
SELECT count(*) AS lines FROM sales s WHERE NOT EXISTS (SELECT 1 FROM prices p WHERE p.sku = s.sku AND p.day = s.day);
SELECT count(DISTINCT customer_id) AS buyers, percentile_cont(0.5) WITHIN GROUP (ORDER BY price) AS median FROM sales JOIN prices USING (sku, day);
SELECT count(*) AS price_points FROM (SELECT DISTINCT price FROM sales JOIN prices USING (sku, day)) AS p;
SELECT sum(quantity * total) AS value, sum(n) AS pairs
FROM sales JOIN (SELECT sku, day, sum(price) AS total, count(*) AS n FROM prices GROUP BY sku, day) AS p USING (sku, day);
-- It is not: the sales are the smaller input, or neither is.
SELECT count(*) AS pairs, sum(units * amount) AS value, sum(units - 20) AS excess FROM sales JOIN stock USING (store, sku);
SELECT day, avg(units) AS units, max(units * amount) AS largest FROM sales JOIN stock USING (store, sku) WHERE quantity = 1 GROUP BY day;
SELECT count(DISTINCT sku) AS products, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM sales JOIN stock USING (store, sku) WHERE day = 1;
SELECT count(*) AS pairs FROM sales a JOIN sales b USING (store, sku) WHERE b.quantity = 1;
-- An as-of lookup has one match, whether its history is broadcast or not.
SELECT count(price) AS priced, sum(quantity * price) AS value FROM sales s LEFT JOIN LATERAL
  (SELECT price FROM prices p WHERE p.sku = s.sku AND seller = 's1' AND p.day <= s.day ORDER BY p.day DESC LIMIT 1) AS p ON true;
-- Most matches are in the same partition, so the two inputs lack the same pairs.
SELECT count(*) AS pairs, sum(bonus) AS bonuses FROM sales s JOIN bonuses b ON b.customer_id = s.referrer_id;
