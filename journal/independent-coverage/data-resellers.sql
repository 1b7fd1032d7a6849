CREATE TABLE shoppers (shopper_id bigint PRIMARY KEY, country text) DISTRIBUTED BY (shopper_id);
INSERT INTO shoppers SELECT i, CASE WHEN u < 0.7 THEN 'DE' ELSE 'AT' END FROM draws WHERE i <= 20000;
CREATE TABLE purchases (purchase_id bigint PRIMARY KEY, shopper_id bigint NOT NULL, model_id integer, purchased_on date, price numeric(8,2), markdown numeric(8,2), is_returned boolean, is_launch boolean, is_price_match boolean) COLOCATE WITH shoppers (shopper_id) ON DELETE CASCADE;
INSERT INTO purchases SELECT i, 101 + floor(19900 * u), floor(200 * v), date '2025-01-01' + (i * 7919 % 365)::integer, 60 + floor(200 * v) * 0.3, CASE WHEN i % 7 = 0 THEN 10 ELSE 0 END, w < 0.05, w > 0.99, w BETWEEN 0.5 AND 0.502 FROM draws WHERE i <= 80000;
INSERT INTO purchases SELECT 100000 + i, 1 + i % 10, i % 3, date '2025-11-01' + floor(30 * u)::integer, 115, 10, false, true, false FROM draws WHERE i <= 250;
INSERT INTO purchases SELECT 200000 + i, 11 + i % 4, floor(200 * v), date '2025-01-01' + floor(365 * u)::integer, 60 + floor(200 * v) * 0.3, 0, true, false, true FROM draws WHERE i <= 80;
INSERT INTO purchases SELECT 300000 + i, 21 + i % 3, floor(200 * v), date '2025-01-01' + floor(365 * u)::integer, 60 + floor(200 * v) * 0.3, 10, false, false, false FROM draws WHERE i <= 330;
