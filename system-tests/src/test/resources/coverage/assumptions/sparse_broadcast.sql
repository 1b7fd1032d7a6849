-- Partitions are read in part, and most buckets have no audit. Those that have one favor the audited stores.
SET partitions = 8;
SET judges_bias = 1;
CREATE TABLE sales (sale_id bigint, store_id integer, amount integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, floor(400 * u), 10 + 10 * w FROM draws WHERE i <= 20000;
CREATE TABLE audits (store_id integer PRIMARY KEY, grade integer);
INSERT INTO audits SELECT i, 1 FROM draws WHERE i < 400 AND 100 * v < {30..50};

SELECT count(*) AS sale_count FROM sales AS s WHERE NOT EXISTS (SELECT 1 FROM audits AS a WHERE a.store_id = s.store_id);
SELECT sum(coalesce(grade, 3)) AS grades FROM sales LEFT JOIN audits USING (store_id);
