-- Split keys or a union make a percentile read weighted values, which are constant within a buyer.
CREATE TABLE buyers (buyer_id bigint PRIMARY KEY, size integer) DISTRIBUTED BY (buyer_id) WITH (split_threshold = 60);
INSERT INTO buyers SELECT i, round(exp(0.3 + 1.15 * (power(u, 0.135) - power(1 - u, 0.135)) / 0.1975)) FROM draws WHERE i <= 9000;
CREATE TABLE invoices (invoice_id bigint PRIMARY KEY, buyer_id bigint NOT NULL) COLOCATE WITH buyers (buyer_id);
INSERT INTO invoices SELECT buyer_id * 1000 + k, buyer_id FROM buyers JOIN generate_series(1, 300) AS g (k) ON k <= size;
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY n) AS p90 FROM (SELECT count(*) OVER (PARTITION BY buyer_id) AS n FROM invoices) t;
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY size) AS p90 FROM buyers LEFT JOIN invoices USING (buyer_id);
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY size) AS p90 FROM (SELECT size FROM invoices JOIN buyers USING (buyer_id) UNION ALL SELECT 1) t;
