-- The statements that a coordinator's snapshot covers.
CREATE TABLE products (product_id integer PRIMARY KEY, category text, price numeric(8,2)) DISTRIBUTED REPLICATED;
CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment varchar(12) NOT NULL, joined date) DISTRIBUTED BY (customer_id) WITH (split_threshold = 200);
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, placed timestamp, status char(6)) COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
CREATE TABLE line_items (order_id bigint, line_number smallint, product_id integer REFERENCES products, amount numeric(12,2), PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id) ON DELETE CASCADE;
CREATE TABLE samples (site text, sample_id integer, a_boolean boolean, a_smallint smallint, a_bigint bigint, a_numeric numeric(12,3), a_wide_numeric numeric(38,6), a_real real, a_double double precision, a_text text, a_varchar varchar(8), a_char char(4), a_date date, a_timestamp timestamp, a_timestamptz timestamptz, PRIMARY KEY (site, sample_id)) DISTRIBUTED BY (site, sample_id);
CREATE TABLE dropped (dropped_id integer PRIMARY KEY) DISTRIBUTED BY (dropped_id);
CREATE VIEW segment_revenue AS SELECT segment, sum(amount) AS revenue FROM customers JOIN orders USING (customer_id) JOIN line_items USING (order_id) GROUP BY segment;
CREATE ROLE maria PASSWORD 'fixture';
INSERT INTO products SELECT i, 'category ' || i % 4, i * 1.25 FROM generate_series(1, 20) i;
INSERT INTO dropped SELECT i FROM generate_series(1, 50) i;
BEGIN;
SET LOCAL cohash.batch_id = 'before-snapshot';
INSERT INTO products VALUES (1000, 'category 0', 1000);
COMMIT;
INSERT INTO customers SELECT i, 'segment ' || i % 3, date '2020-01-01' + i FROM generate_series(1, 200) i;
-- Customer 7 has a third of the orders, and every 50th order has no customer.
BEGIN;
INSERT INTO orders SELECT i, CASE WHEN i % 50 = 0 THEN NULL WHEN i % 3 = 0 THEN 7 ELSE 1 + i % 200 END, timestamp '2026-01-01' + i * interval '97 minutes', 'open' FROM generate_series(1, 1500) i;
INSERT INTO line_items SELECT i, n, 1 + (i + n) % 20, (i * 37 + n) % 1000 * 0.25 FROM generate_series(1, 1500) i, generate_series(1, 3) n;
COMMIT;
INSERT INTO samples SELECT 'site ' || i % 7, i, i % 3 = 0, i - 300, i * 1000000007::bigint, i * 0.125, i * 12345678901234567890123.000001, i * 0.5, 1 / i::double precision, CASE WHEN i % 5 > 0 THEN 'text ' || i END, 'v' || i % 9, 'c' || i % 4, date '1999-12-01' + i, timestamp '1969-12-31' + i * interval '1000.000001 seconds', timestamptz '2026-03-29 00:00+02' + i * interval '1 hour' FROM generate_series(1, 600) i;
INSERT INTO samples VALUES ('', -2147483648, false, -32768, -9223372036854775808, -999999999.999, -99999999999999999999999999999999.999999, '-Infinity', 'NaN', '', '', '', '0001-01-01', '0001-01-01 00:00', '0001-01-02 00:00+00'), ('Zürich 東京', 2147483647, true, 32767, 9223372036854775807, 999999999.999, 99999999999999999999999999999999.999999, 3.4e38, 1.7e308, 'quote " and, comma', 'ünïcödé', 'wxyz', '9999-12-31', '9999-12-31 23:59:59.999999', '9999-12-30 23:59:59+00');
INSERT INTO samples (site, sample_id) VALUES ('nulls', 0);
DELETE FROM customers WHERE customer_id = 11;
