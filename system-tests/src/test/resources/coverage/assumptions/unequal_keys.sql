-- A few large stores and small outlets. A missing outlet is a tiny share of the rows.
SET partitions = 100;
CREATE TABLE sales (store_id bigint, is_outlet boolean, product_id integer, amount integer) DISTRIBUTED BY (store_id) WITH (split_threshold = off);
INSERT INTO sales SELECT {1..100000} + i % {3..8}, false, floor(10 * u), 10 + 10 * v FROM draws WHERE i <= {2000..4000};
INSERT INTO sales SELECT -{1..100000} - i % {3..8}, true, 10 + floor(5 * u), 10 + 20 * v FROM draws WHERE i <= {10..30};

SELECT sum(amount) AS revenue FROM sales WHERE is_outlet;
SELECT is_outlet, count(*) AS sale_count, max(amount) AS largest FROM sales GROUP BY is_outlet;
SELECT count(DISTINCT product_id) AS product_count FROM sales;
SELECT DISTINCT product_id FROM sales ORDER BY product_id DESC LIMIT 3;
