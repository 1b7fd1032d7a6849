-- Aggregates of estimated groups, of which the first has more groups than the replicates sample.

CREATE TABLE sales (customer_id bigint, product_id integer, week integer, quantity integer, amount numeric(12,2))
  DISTRIBUTED BY (customer_id);
INSERT INTO sales SELECT floor(u * 20000), product_id, week, quantity, quantity * price
FROM (SELECT *, 1 + floor(w * 200 / price) AS quantity
  FROM (SELECT *, 10 + (product_id * 7 + week * 13) % 30 AS price
    FROM (SELECT *, floor(1000 * v * v)::integer AS product_id, i % 52 AS week FROM draws) AS a) AS b) AS c;

SELECT avg(units) AS mean_units, count(*) AS product_weeks
FROM (SELECT sum(quantity) AS units FROM sales GROUP BY product_id, week) AS weeks;

SELECT regr_slope(ln(units::float8), ln(price::float8)) AS elasticity
FROM (SELECT sum(quantity) AS units, sum(amount) / sum(quantity) AS price FROM sales WHERE product_id < 50
  GROUP BY product_id, week) AS weeks;

SELECT CASE WHEN share <= 0.8 THEN 'A' WHEN share <= 0.95 THEN 'B' ELSE 'C' END AS class, count(*) AS products
FROM (SELECT sum(revenue) OVER (ORDER BY revenue DESC, product_id) / sum(revenue) OVER () AS share
  FROM (SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY 1) AS products) AS shares GROUP BY 1;
