-- Most pairs are a row and itself, whose two sides are missing together.

CREATE TABLE sales (sale_id bigint PRIMARY KEY, receipt_id bigint, store integer, amount integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i * 9 / 10, i % 5, floor(50 * u) FROM draws WHERE i <= 5000;

SELECT count(*) AS pairs, sum(b.amount) AS total FROM sales a JOIN sales b USING (receipt_id) WHERE a.amount >= b.amount;
SELECT a.store, count(b.amount) AS pairs FROM sales a LEFT JOIN sales b ON a.receipt_id = b.receipt_id AND a.amount <= b.amount GROUP BY a.store;
SELECT count(*) AS pairs FROM sales a JOIN sales b USING (receipt_id);
SELECT count(*) AS pairs FROM sales a JOIN sales b ON a.receipt_id = b.receipt_id AND a.sale_id < b.sale_id;
SELECT count(*) AS triples FROM sales a JOIN sales b USING (receipt_id) JOIN sales c USING (receipt_id) WHERE a.amount >= b.amount AND a.amount <= c.amount;
SELECT count(*) AS largest FROM sales a WHERE NOT EXISTS (SELECT 1 FROM sales b WHERE b.receipt_id = a.receipt_id AND b.amount > a.amount);
SELECT count(*) AS unmatched FROM sales a WHERE NOT EXISTS (SELECT 1 FROM sales b WHERE b.sale_id = a.receipt_id + 1000);
