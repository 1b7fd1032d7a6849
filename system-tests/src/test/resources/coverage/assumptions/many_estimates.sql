-- One formula reads many estimates, or rests on many rare events.
SET partitions = 200;
CREATE TABLE sales (sale_id integer PRIMARY KEY, week integer, product_id integer, amount integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 30, floor({500..2000} * u), 100 + 100 * v FROM draws WHERE i <= 18000;

SELECT least(sum(amount) FILTER (WHERE week = 0), sum(amount) FILTER (WHERE week = 1), sum(amount) FILTER (WHERE week = 2), sum(amount) FILTER (WHERE
  week = 3), sum(amount) FILTER (WHERE week = 4), sum(amount) FILTER (WHERE week = 5), sum(amount) FILTER (WHERE week = 6), sum(amount) FILTER (WHERE
  week = 7), sum(amount) FILTER (WHERE week = 8), sum(amount) FILTER (WHERE week = 9), sum(amount) FILTER (WHERE week = 10), sum(amount) FILTER (WHERE
  week = 11), sum(amount) FILTER (WHERE week = 12), sum(amount) FILTER (WHERE week = 13), sum(amount) FILTER (WHERE week = 14), sum(amount) FILTER
  (WHERE week = 15), sum(amount) FILTER (WHERE week = 16), sum(amount) FILTER (WHERE week = 17), sum(amount) FILTER (WHERE week = 18), sum(amount)
  FILTER (WHERE week = 19), sum(amount) FILTER (WHERE week = 20), sum(amount) FILTER (WHERE week = 21), sum(amount) FILTER (WHERE week = 22),
  sum(amount) FILTER (WHERE week = 23), sum(amount) FILTER (WHERE week = 24), sum(amount) FILTER (WHERE week = 25), sum(amount) FILTER (WHERE week =
  26), sum(amount) FILTER (WHERE week = 27), sum(amount) FILTER (WHERE week = 28), sum(amount) FILTER (WHERE week = 29)) AS lowest FROM sales;
SELECT greatest(avg(amount) FILTER (WHERE week = 0), avg(amount) FILTER (WHERE week = 1), avg(amount) FILTER (WHERE week = 2), avg(amount) FILTER
  (WHERE week = 3), avg(amount) FILTER (WHERE week = 4), avg(amount) FILTER (WHERE week = 5), avg(amount) FILTER (WHERE week = 6), avg(amount) FILTER
  (WHERE week = 7), avg(amount) FILTER (WHERE week = 8), avg(amount) FILTER (WHERE week = 9), avg(amount) FILTER (WHERE week = 10), avg(amount) FILTER
  (WHERE week = 11), avg(amount) FILTER (WHERE week = 12), avg(amount) FILTER (WHERE week = 13), avg(amount) FILTER (WHERE week = 14), avg(amount)
  FILTER (WHERE week = 15), avg(amount) FILTER (WHERE week = 16), avg(amount) FILTER (WHERE week = 17), avg(amount) FILTER (WHERE week = 18),
  avg(amount) FILTER (WHERE week = 19), avg(amount) FILTER (WHERE week = 20), avg(amount) FILTER (WHERE week = 21), avg(amount) FILTER (WHERE week =
  22), avg(amount) FILTER (WHERE week = 23), avg(amount) FILTER (WHERE week = 24), avg(amount) FILTER (WHERE week = 25), avg(amount) FILTER (WHERE week
  = 26), avg(amount) FILTER (WHERE week = 27), avg(amount) FILTER (WHERE week = 28), avg(amount) FILTER (WHERE week = 29)) AS highest FROM sales;
SELECT sum(amount) AS basket FROM ((SELECT amount FROM sales WHERE product_id = 0 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales
  WHERE product_id = 1 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 2 ORDER BY sale_id DESC LIMIT 1) UNION ALL
  (SELECT amount FROM sales WHERE product_id = 3 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 4 ORDER BY
  sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 5 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales
  WHERE product_id = 6 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 7 ORDER BY sale_id DESC LIMIT 1) UNION ALL
  (SELECT amount FROM sales WHERE product_id = 8 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 9 ORDER BY
  sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 10 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales
  WHERE product_id = 11 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 12 ORDER BY sale_id DESC LIMIT 1) UNION
  ALL (SELECT amount FROM sales WHERE product_id = 13 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 14 ORDER BY
  sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 15 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales
  WHERE product_id = 16 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 17 ORDER BY sale_id DESC LIMIT 1) UNION
  ALL (SELECT amount FROM sales WHERE product_id = 18 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 19 ORDER BY
  sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 20 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales
  WHERE product_id = 21 ORDER BY sale_id DESC LIMIT 1) UNION ALL (SELECT amount FROM sales WHERE product_id = 22 ORDER BY sale_id DESC LIMIT 1) UNION
  ALL (SELECT amount FROM sales WHERE product_id = 23 ORDER BY sale_id DESC LIMIT 1)) AS latest;
SELECT (sum(amount) FILTER (WHERE week = 0) > 90000)::integer + (sum(amount) FILTER (WHERE week = 1) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 2) > 90000)::integer + (sum(amount) FILTER (WHERE week = 3) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 4) > 90000)::integer + (sum(amount) FILTER (WHERE week = 5) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 6) > 90000)::integer + (sum(amount) FILTER (WHERE week = 7) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 8) > 90000)::integer + (sum(amount) FILTER (WHERE week = 9) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 10) > 90000)::integer + (sum(amount) FILTER (WHERE week = 11) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 12) > 90000)::integer + (sum(amount) FILTER (WHERE week = 13) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 14) > 90000)::integer + (sum(amount) FILTER (WHERE week = 15) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 16) > 90000)::integer + (sum(amount) FILTER (WHERE week = 17) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 18) > 90000)::integer + (sum(amount) FILTER (WHERE week = 19) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 20) > 90000)::integer + (sum(amount) FILTER (WHERE week = 21) > 90000)::integer
  + (sum(amount) FILTER (WHERE week = 22) > 90000)::integer + (sum(amount) FILTER (WHERE week = 23) > 90000)::integer AS week_count FROM sales;
SELECT min(revenue) AS lowest, max(revenue) AS highest FROM (SELECT sum(amount) AS revenue FROM sales WHERE week = 0 UNION ALL SELECT sum(amount) AS
  revenue FROM sales WHERE week = 1 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 2 UNION ALL SELECT sum(amount) AS revenue FROM sales
  WHERE week = 3 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 4 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 5
  UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 6 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 7 UNION ALL SELECT
  sum(amount) AS revenue FROM sales WHERE week = 8 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 9 UNION ALL SELECT sum(amount) AS
  revenue FROM sales WHERE week = 10 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 11 UNION ALL SELECT sum(amount) AS revenue FROM
  sales WHERE week = 12 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 13 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week
  = 14 UNION ALL SELECT sum(amount) AS revenue FROM sales WHERE week = 15) AS weeks;
