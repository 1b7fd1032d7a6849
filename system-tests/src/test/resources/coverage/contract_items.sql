-- One account buys 70 items that nobody else does.
CREATE TABLE orders (account_id bigint NOT NULL, sku integer NOT NULL, store integer NOT NULL, paid numeric(10,2) NOT NULL) DISTRIBUTED BY (account_id);
INSERT INTO orders SELECT i / 4, floor(3000 * u * u), i % 20, 10 + 10 * v FROM draws WHERE i <= 40000;
INSERT INTO orders SELECT -1, 10000 + i, 0, 10 + 10 * v FROM draws WHERE i <= 70;
SELECT avg(r) AS a FROM (SELECT CASE WHEN sku < 10000 THEN sku / 10 ELSE sku END, sum(paid) AS r FROM orders GROUP BY 1) t;
SELECT min(r) AS a FROM (SELECT CASE WHEN sku < 10000 THEN sku / 10 ELSE sku END, sum(paid) AS r FROM orders GROUP BY 1) t;
SELECT k, rank() OVER (ORDER BY r) AS p FROM (SELECT CASE WHEN sku < 10000 THEN sku / 300 ELSE sku END AS k, sum(paid) AS r FROM orders GROUP BY 1) t;
SELECT k, lag(r) OVER (ORDER BY k) AS p FROM (SELECT CASE WHEN sku < 10000 THEN sku / 300 * 10 ELSE (sku - 10000) / 10 * 10 + 5 END AS k, sum(paid) AS r FROM orders GROUP BY 1) t;
SELECT CASE WHEN sku < 10000 THEN sku / 300 ELSE sku END AS k, sum(paid) AS r FROM orders GROUP BY 1 ORDER BY 2, 1 LIMIT 3;
