-- Rare bulk orders, and refunds with a quantity of -1.
CREATE TABLE accounts (account_id bigint PRIMARY KEY, tier text, credit_limit numeric(12,2)) DISTRIBUTED BY (account_id);
INSERT INTO accounts SELECT i, CASE WHEN u < 0.003 THEN 'enterprise' WHEN u < 0.1 THEN 'business' ELSE 'consumer' END, CASE WHEN u < 0.1 THEN 1000 / power(v, 0.7) END FROM draws WHERE i <= 15000;
CREATE TABLE products (product_id integer PRIMARY KEY, category integer, price numeric(10,2), cost numeric(10,2)) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i, i % 8, CASE WHEN i > 297 THEN 2999 ELSE floor(3 + 80 * u * u) + 0.99 END, CASE WHEN i > 297 THEN 2800 ELSE (4 + 80 * u * u) * (0.5 + 0.3 * v) END FROM draws WHERE i <= 300;
CREATE TABLE sales (sale_id bigint PRIMARY KEY, account_id bigint, product_id integer REFERENCES products, sold_on date, channel text, quantity integer, amount numeric(12,2), rebate numeric(12,2)) COLOCATE WITH accounts (account_id);
INSERT INTO sales SELECT i, account_id, product_id, date '2025-01-01' + (i * 7919 % 365)::integer, CASE WHEN i % 997 = 0 THEN 'phone' WHEN i % 3 = 0 THEN 'web' ELSE 'store' END, quantity, quantity * price * CASE WHEN abs(quantity) > 10 THEN 0.7 WHEN i % 11 = 0 THEN 0.85 ELSE 1 END, CASE WHEN quantity > 10 THEN quantity * price * 0.03 END
FROM (SELECT i, CASE WHEN i % 13 <> 0 THEN 1 + floor(u * u * 15000) END AS account_id, (1 + floor(v * v * 300))::integer AS product_id, CASE WHEN w < 0.002 THEN 50 + i % 400 WHEN w < 0.03 THEN -1 WHEN w < 0.8 THEN 1 ELSE 2 END AS quantity FROM draws WHERE i <= 60000) d JOIN products USING (product_id);
SELECT regr_slope(quantity, amount / quantity / price) AS elasticity FROM sales JOIN products USING (product_id);
SELECT avg(revenue) AS daily_mean, stddev(revenue) AS daily_spread FROM (SELECT sold_on, sum(amount) AS revenue FROM sales GROUP BY 1) t;
SELECT avg(amount / quantity) AS unit_price FROM sales WHERE channel = 'web';
CREATE VIEW days AS SELECT count(*) AS sales, avg(amount) AS mean, max(amount) AS largest FROM sales GROUP BY sold_on;
SELECT avg(largest) AS mean_largest FROM days;
SELECT avg(mean) AS mean_of_means FROM days;
SELECT sum(revenue * revenue) / (sum(revenue) * sum(revenue)) AS concentration FROM (SELECT sum(amount) AS revenue FROM sales GROUP BY product_id) t;
SELECT count(total) AS rebated_products FROM (SELECT sum(rebate) AS total FROM sales GROUP BY product_id) t;
SELECT avg(share) AS mean_share FROM (SELECT sum(amount) / max(sum(amount)) OVER () AS share FROM sales GROUP BY sold_on) t;
SELECT max(mean) AS highest_mean, percentile_disc(0.999) WITHIN GROUP (ORDER BY mean) AS high_mean FROM days;
