-- No account is large, so a few samples show the bias of an estimate. An item has about 7 sales, a day 55 and a store 1,000.

CREATE TABLE items (item integer PRIMARY KEY, category integer) DISTRIBUTED REPLICATED;
CREATE TABLE accounts (account_id integer PRIMARY KEY) DISTRIBUTED BY (account_id);
CREATE TABLE sales (sale_id integer PRIMARY KEY, account_id integer, item integer, day integer, store integer, quantity integer, amount integer)
  COLOCATE WITH accounts (account_id);
CREATE TABLE payments (payment_id integer PRIMARY KEY, sale_id integer, card integer) COLOCATE WITH sales (sale_id);
CREATE TABLE reviews (account_id integer, sale_id integer) DISTRIBUTED BY (account_id);
CREATE TABLE refunds (refund_id integer PRIMARY KEY, item integer, day integer, refund integer) DISTRIBUTED BY (refund_id);
CREATE TABLE prices (item integer PRIMARY KEY, price integer) DISTRIBUTED BY (item);
INSERT INTO items SELECT i, i % 12 FROM generate_series(0, 2999) AS g (i);
INSERT INTO accounts SELECT i FROM generate_series(0, 4999) AS g (i);
INSERT INTO sales SELECT i, CASE WHEN i % 50 > 0 THEN floor(5000 * u) END, floor(3000 * v * sqrt(v)), floor(w * 1e6)::integer % 360, i % 20,
  1 + floor(u * 1e6)::integer % 5, 1 + floor(-40 * ln(w)) FROM draws WHERE i <= 20000;
INSERT INTO payments SELECT sale_id, sale_id, coalesce(account_id, -sale_id) FROM sales;
INSERT INTO reviews SELECT account_id, sale_id FROM sales WHERE sale_id % 3 = 0 AND account_id IS NOT NULL;
INSERT INTO refunds SELECT i, floor(3000 * u), floor(360 * v), 1 + floor(30 * w) FROM draws WHERE i BETWEEN 30001 AND 35000;
INSERT INTO prices SELECT i, 10 + floor(50 * u) FROM draws WHERE i < 3000 AND v < 0.7;
CREATE VIEW by_item AS SELECT item, count(*) AS n, sum(amount) AS total, max(amount) AS largest FROM sales GROUP BY item;
CREATE VIEW by_store AS SELECT store, sum(amount * (1 + store)) AS total, avg(amount) AS mean FROM sales GROUP BY store;

-- A column named "estimated" has a sound estimator at any sample size.
SELECT sum(total) AS estimated FROM by_item JOIN items USING (item) WHERE category < 6;
SELECT avg(total) AS estimated FROM by_store;
SELECT avg(mean) AS estimated FROM by_store;
SELECT store, total / sum(total) OVER () AS estimated FROM by_store;
SELECT store, mean / lag(mean) OVER (ORDER BY store) AS estimated FROM by_store;
SELECT count(*) AS estimated FROM (SELECT DISTINCT item, day, store FROM sales) AS d;
SELECT count(DISTINCT store) AS estimated FROM sales;
SELECT count(*) AS estimated FROM (SELECT 1 FROM sales GROUP BY account_id HAVING sum(amount) > 300) AS a;
SELECT sum(amount / mean) AS estimated FROM sales JOIN by_store USING (store) WHERE day < 100;
SELECT sum(amount) AS estimated FROM (SELECT amount, ntile(4) OVER (ORDER BY amount) AS tile FROM sales) AS t WHERE tile = 4;
SELECT sum(total) AS estimated FROM (SELECT sum(amount) AS total FROM sales WHERE day < 200 GROUP BY CUBE (item, store)) AS c;
SELECT sum(quantity * price) AS estimated FROM sales JOIN prices USING (item);
SELECT count(*) AS estimated FROM sales s WHERE NOT EXISTS (SELECT 1 FROM prices p WHERE p.item = s.item);
SELECT count(*) AS estimated FROM payments a JOIN payments b ON a.card = b.card AND a.payment_id <= b.payment_id;
SELECT sum(amount) AS estimated FROM sales JOIN reviews USING (sale_id);
SELECT store, CASE WHEN count(*) >= 5 THEN abs(sum(-amount)) / greatest(count(*), 1)::float8 END AS estimated FROM sales GROUP BY store;
SELECT sum(total) AS estimated FROM (SELECT sum(amount) AS total FROM sales GROUP BY account_id) AS a WHERE total > 300;

-- The plain scaling of each of these is biased.
SELECT count(*) AS v FROM by_item WHERE n < 3;
SELECT sum(n) AS v FROM (SELECT count(*) AS n FROM sales WHERE store < 9 GROUP BY item, day) AS p;
SELECT avg(total) AS v, avg(largest) AS w FROM by_item;
SELECT variance(n) AS v, min(n) AS w FROM (SELECT count(*) AS n FROM sales GROUP BY day) AS d;
SELECT count(*) FILTER (WHERE n IS NULL) AS v FROM items LEFT JOIN by_item USING (item);
SELECT count(DISTINCT item) AS v, count(*) - count(DISTINCT 400 * item + day) AS w FROM sales;
SELECT count(*) AS v FROM sales JOIN by_item USING (item) WHERE amount = largest;
SELECT count(*) AS v FROM sales s WHERE NOT EXISTS (SELECT 1 FROM refunds r WHERE r.item = s.item);
SELECT price / 30 AS band, count(*) AS v FROM sales JOIN prices USING (item) GROUP BY 1;
SELECT avg(amount) AS v FROM (SELECT DISTINCT ON (item) amount FROM sales ORDER BY item, amount) AS f;
SELECT sum(coalesce(total, 500)) AS v FROM (SELECT sum(amount) FILTER (WHERE amount > 200) AS total FROM sales GROUP BY day) AS d;
SELECT sum(CASE WHEN n = 0 THEN total ELSE 0 END) AS v FROM (SELECT sum(amount) AS total, count(*) FILTER (WHERE amount > 150) AS n FROM sales GROUP BY day) AS d;
SELECT avg(growth) AS v FROM (SELECT sum(amount) / lag(sum(amount)) OVER (ORDER BY day)::float8 - 1 AS growth FROM sales GROUP BY day) AS d;
SELECT percentile_cont(0.9999) WITHIN GROUP (ORDER BY amount) AS v FROM sales;
SELECT sum(total) AS v FROM (SELECT sum(amount) AS total FROM sales GROUP BY account_id HAVING max(amount) > 200 AND count(*) > 6) AS a;
SELECT store, abs(mean - 40) AS v FROM by_store;
SELECT store, var_pop(amount) AS v FROM sales WHERE day < 12 GROUP BY store;
SELECT store, avg(total) AS v FROM (SELECT least(store, 3) AS store, sum(amount) AS total FROM sales WHERE quantity < 3 GROUP BY 1, day) AS d GROUP BY store;
SELECT store, power(mean - 40, 2) AS v FROM by_store;
