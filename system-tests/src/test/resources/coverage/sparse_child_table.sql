-- Plans with rows in partitions where one of their tables has none, or where a column's sum is zero.

CREATE TABLE orders (order_id bigint PRIMARY KEY, store integer, amount numeric(10,2)) DISTRIBUTED BY (order_id);
INSERT INTO orders SELECT i, floor(u * 5), 10 + 90 * v FROM draws WHERE i <= 25000;
CREATE TABLE refunds (refund_id bigint PRIMARY KEY, order_id bigint, refund numeric(10,2)) COLOCATE WITH orders (order_id);
INSERT INTO refunds SELECT i, 50 * i, 10 + i % 90 FROM generate_series(1, 500) AS g (i);
-- Each order has a debit, and all but 1% have an equal credit.
CREATE TABLE entries (entry_id bigint PRIMARY KEY, order_id bigint, balance numeric(10,2)) COLOCATE WITH orders (order_id);
INSERT INTO entries SELECT 2 * i + n, i, (1 - 2 * n) * floor(10 + 90 * v)
FROM draws, generate_series(0, 1) AS g (n) WHERE i <= 25000 AND (n = 0 OR w > 0.01);

SELECT count(*) AS order_count, sum(amount) AS revenue, avg(coalesce(refund, 0)) AS refund_per_order
FROM orders LEFT JOIN refunds USING (order_id);

SELECT store, count(DISTINCT order_id) AS order_count FROM refunds RIGHT JOIN orders USING (order_id) GROUP BY store;

SELECT count(*) AS row_count FROM refunds FULL JOIN orders USING (order_id);

SELECT count(*) AS row_count FROM refunds FULL JOIN entries USING (order_id);

SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM orders LEFT JOIN refunds USING (order_id);

SELECT count(*) AS unrefunded FROM orders LEFT JOIN refunds USING (order_id) WHERE refund_id IS NULL;

SELECT count(*) AS unrefunded FROM orders o WHERE NOT EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.order_id);

SELECT sum(change) AS net, count(*) AS row_count
FROM (SELECT -refund AS change FROM refunds UNION ALL SELECT amount FROM orders) AS changes;

SELECT count(*) AS order_count, avg(net) AS mean FROM (SELECT order_id, sum(change) AS net
  FROM (SELECT order_id, -refund AS change FROM refunds UNION ALL SELECT order_id, amount FROM orders) AS changes
  GROUP BY order_id) AS totals;

SELECT sum(balance) AS debits FROM entries WHERE balance > 0;
