-- A missing row replaces the latest row of its product and adds none. The rare status is common among the earlier rows.

CREATE TABLE products (product_id integer PRIMARY KEY, category integer) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i, i % 4 FROM generate_series(0, 499) AS g (i);
CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, receipt_id integer, day integer, is_open boolean, price numeric(10,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 500, i * 9 / 10, i / 1000, i <= 3500 OR u < 0.02, 10 + i % 500 % 20 + v FROM draws WHERE i <= 4000;
CREATE VIEW latest AS SELECT DISTINCT ON (product_id) product_id, is_open, price FROM sales ORDER BY product_id, sale_id DESC;
CREATE VIEW ranked AS SELECT price, row_number() OVER (PARTITION BY product_id ORDER BY sale_id DESC) AS position FROM sales;

SELECT count(*) AS products, sum(price) AS total, avg(price) AS mean FROM latest;
SELECT count(*) AS open_products FROM latest WHERE is_open;
SELECT category, count(*) AS products, sum(price) AS total FROM latest JOIN products USING (product_id) GROUP BY category;
SELECT count(*) FILTER (WHERE position = 1) AS latest, sum(price) FILTER (WHERE position BETWEEN 2 AND 3) AS earlier FROM ranked;
SELECT position, count(*) AS sales FROM ranked GROUP BY position;
SELECT avg(position) AS position FROM ranked;
SELECT count(*) AS sales FROM (SELECT rank() OVER (PARTITION BY product_id ORDER BY price DESC) AS position FROM sales) AS r WHERE position <= 3;
SELECT count(*) AS sales FROM (SELECT dense_rank() OVER (PARTITION BY product_id ORDER BY day DESC) AS position FROM sales) AS r WHERE position = 1;
SELECT count(*) AS products FROM (SELECT sale_id, max(sale_id) OVER (PARTITION BY product_id) AS last_id FROM sales) AS r WHERE sale_id = last_id;
SELECT count(*) AS receipts FROM (SELECT DISTINCT ON (receipt_id) price FROM sales ORDER BY receipt_id, sale_id) AS r;
SELECT count(*) AS duplicates FROM (SELECT count(*) OVER (PARTITION BY sale_id / 2) AS copies FROM sales) AS r WHERE copies >= 2;
SELECT sum(price) AS total FROM products p, LATERAL (SELECT price FROM sales s WHERE s.product_id = p.product_id ORDER BY sale_id DESC LIMIT 1) AS l;
-- Where the manifest rules out an unseen row among the first three, the sum must not be scaled.
SELECT sum(CASE WHEN position <= 3 THEN sale_id ELSE 0 END) / 100.0 AS total, avg(CASE WHEN position <= 2 THEN sale_id ELSE 0 END) AS mean
FROM (SELECT sale_id, rank() OVER (ORDER BY sale_id DESC) AS position FROM sales) AS r;
