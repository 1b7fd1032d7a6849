-- Guest orders form a group that spans partitions, so the median is aggregated in two phases.
CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i FROM generate_series(1, 10000) AS g (i);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, amount numeric(12,2)) COLOCATE WITH customers (customer_id);
INSERT INTO orders SELECT i, CASE WHEN i % 7 <> 0 THEN 1 + i % 10000 END, 5 + i::bigint * i % 9973 / 10.0 FROM generate_series(1, 30000) AS g (i);
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY spend) AS median FROM (SELECT customer_id, sum(amount) AS spend FROM orders GROUP BY 1) t;
