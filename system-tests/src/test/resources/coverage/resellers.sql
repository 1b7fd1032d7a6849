-- Three shoppers with 110 purchases and ten with 25 fill the tail of 20,000 ordinary ones.
CREATE TABLE shoppers (shopper_id bigint PRIMARY KEY) DISTRIBUTED BY (shopper_id);
INSERT INTO shoppers SELECT i FROM generate_series(1, 20100) AS g (i);
CREATE TABLE purchases (purchase_id bigint PRIMARY KEY, shopper_id bigint, price numeric(8,2)) COLOCATE WITH shoppers (shopper_id);
INSERT INTO purchases SELECT i, 101 + floor(19900 * u), 60 + floor(200 * v) * 0.3 FROM draws WHERE i <= 80000;
INSERT INTO purchases SELECT 100000 + i, 1 + i % 10, 115 FROM draws WHERE i <= 250;
INSERT INTO purchases SELECT 300000 + i, 21 + i % 3, 60 + floor(200 * v) * 0.3 FROM draws WHERE i <= 330;
SELECT percentile_cont(0.995) WITHIN GROUP (ORDER BY total) AS p995 FROM (SELECT sum(price) OVER (PARTITION BY shopper_id) AS total FROM purchases) t;
SELECT sum(greatest(spend - 1000, 0)) AS excess FROM (SELECT sum(price) AS spend FROM purchases GROUP BY shopper_id) t;
