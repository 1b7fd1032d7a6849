-- The statements that a coordinator replays from its log.
CREATE TABLE tags (tag text PRIMARY KEY, weight integer NOT NULL) DISTRIBUTED BY (tag) WITH (split_threshold = off);
CREATE VIEW heavy_tags AS SELECT tag FROM tags WHERE weight > 90;
CREATE VIEW dropped_view AS SELECT tag FROM tags;
DROP VIEW dropped_view;
DROP TABLE dropped;
ALTER TABLE customers ADD COLUMN credit integer;
CREATE ROLE nightly PASSWORD 'fixture' ACCESS loader;
CREATE ROLE dropped_role;
DROP ROLE dropped_role;
INSERT INTO tags SELECT 'tag ' || i, i FROM generate_series(1, 100) i;
CREATE TABLE truncated (truncated_id integer PRIMARY KEY, note text DEFAULT 'none') DISTRIBUTED BY (truncated_id);
INSERT INTO truncated (truncated_id) SELECT i FROM generate_series(1, 50) i;
BEGIN;
SET LOCAL cohash.batch_id = 'after-snapshot';
INSERT INTO customers VALUES (1001, 'retail', '2021-02-28', 500);
COMMIT;
-- Customer 8 turns heavy.
BEGIN;
INSERT INTO orders SELECT i, 7 + i % 2, timestamp '2026-06-01' + i * interval '1 minute', 'open' FROM generate_series(1501, 2100) i;
INSERT INTO line_items SELECT i, 1, 1 + i % 20, i * 0.01 FROM generate_series(1501, 2100) i;
COMMIT;
INSERT INTO customers VALUES (7, 'wholesale', '2019-01-01', 9000), (12, 'retail', NULL, 10) ON CONFLICT (customer_id) DO UPDATE SET segment = excluded.segment, credit = excluded.credit;
INSERT INTO products VALUES (3, 'category 9', 0.99) ON CONFLICT (product_id) DO UPDATE SET category = excluded.category, price = excluded.price;
DELETE FROM orders WHERE order_id % 97 = 0;
