-- Extremes and thresholds over groups of which a small sample leaves some without a contribution.
CREATE TABLE stores (store integer PRIMARY KEY) DISTRIBUTED REPLICATED;
INSERT INTO stores SELECT i FROM generate_series(0, 39) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, store integer NOT NULL REFERENCES stores, coupon integer, fee numeric(10,2), paid numeric(10,2) NOT NULL) DISTRIBUTED BY (order_id);
INSERT INTO orders SELECT i, i % 40, CASE WHEN i % 5000 < 1200 THEN i END, CASE WHEN i % 10000 < 480 THEN 4 + round(u) WHEN i % 10000 < 520 THEN 0.5 END, 5 + 90 * v FROM draws WHERE i <= 80000;
SELECT min(n) AS fewest FROM (SELECT count(coupon) AS n FROM orders GROUP BY store) t;
SELECT min(n) AS fewest FROM (SELECT count(DISTINCT coupon) AS n FROM orders GROUP BY store) t;
SELECT min(f) AS least FROM (SELECT sum(coalesce(fee, 0)) AS f FROM orders GROUP BY store) t;
SELECT min(r) AS lowest FROM (SELECT count(fee) / count(*)::float8 AS r FROM orders GROUP BY store) t;
SELECT count(*) FILTER (WHERE n < 90) AS store_count FROM (SELECT count(fee) AS n FROM orders GROUP BY store) t;
SELECT min(coalesce(n, 0)) AS fewest FROM stores LEFT JOIN (SELECT store, count(*) AS n FROM orders WHERE fee > 1 GROUP BY 1) t USING (store);
SELECT store, count(fee) AS n FROM orders GROUP BY store HAVING count(fee) < 100;
