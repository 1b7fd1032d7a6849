-- 150 business accounts of unequal size, none an outlier, hold a quarter of the sales. Each has one store and its own price.

CREATE TABLE sales (customer_id integer, is_business boolean, store integer, quantity integer, price numeric(8,2)) DISTRIBUTED BY (customer_id) WITH (split_threshold = off);
INSERT INTO sales SELECT i / 8, false, floor(40 * u), 1 + floor(3 * v), 5 + 10 * w FROM draws WHERE i <= 24000;
INSERT INTO sales SELECT -1 - account, true, account % 40, 1 + floor(3 * v), 3 + account % 13
  FROM (SELECT floor(150 * power(u, 1.2))::integer AS account, v FROM draws WHERE i BETWEEN 30001 AND 39000) AS a;

SELECT sum(quantity * price) AS revenue FROM sales WHERE store < 2;
SELECT is_business, sum(quantity * price) AS revenue, avg(price) AS price FROM sales WHERE store < 30 GROUP BY 1;
SELECT sum(quantity) AS units, sum(quantity * price) / sum(quantity) AS price FROM sales WHERE is_business;
SELECT store, count(*) FILTER (WHERE is_business) AS lines FROM sales GROUP BY 1;
SELECT store, sum(price) AS revenue FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 3;
SELECT store / 8 AS zone, sum(price) / sum(sum(price)) OVER () AS share FROM sales GROUP BY 1;
SELECT store % 2 AS parity, min(price) AS lowest FROM sales GROUP BY 1;
SELECT store, min(price) AS lowest, max(price) AS highest, count(*) AS lines FROM sales GROUP BY 1;
SELECT avg(revenue) FILTER (WHERE store < 10) / avg(revenue) FILTER (WHERE store >= 10) AS lift FROM (SELECT store, sum(price) AS revenue FROM sales GROUP BY 1) AS s;
SELECT regr_slope(ln(units), ln(price)) AS elasticity, stddev(units) AS spread FROM (SELECT sum(quantity) AS units, avg(price) AS price FROM sales GROUP BY store) AS s;
SELECT count(*) AS stores, sum(units) AS units FROM (SELECT sum(quantity) AS units FROM sales GROUP BY store HAVING count(*) > 700) AS s;
SELECT avg(units) AS mean_units, sum(units) AS units FROM (SELECT sum(quantity) AS units FROM sales GROUP BY store, round(price, 1)) AS s;
