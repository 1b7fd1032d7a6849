-- Baskets span products, and 60 trade accounts buy in bulk, at a discount, in one zone each.
CREATE TABLE sales (customer_id bigint, is_trade boolean, product_id integer, week integer, zone integer, units integer, paid numeric(12,2)) DISTRIBUTED BY (customer_id);
INSERT INTO sales SELECT i / 6, false, floor(120 * u * u), i / 6 % 26, i / 6 % 7, 1 + floor(3 * v), (1 + floor(3 * v)) * (5 + floor(120 * u * u)::integer % 17) * (1 - 0.2 * w) FROM draws WHERE i <= 36000;
INSERT INTO sales SELECT -1 - floor(60 * w * w), true, floor(120 * u), i / 20 % 13, floor(60 * w * w)::integer % 7, 4 + floor(8 * v), (4 + floor(8 * v)) * (5 + floor(120 * u)::integer % 17) * 0.7 FROM draws WHERE i > 36000 AND i <= 39000;
CREATE VIEW weekly AS SELECT product_id, week, sum(units) AS q, sum(paid) AS r, sum(paid) / sum(units) AS p FROM sales GROUP BY 1, 2;
CREATE VIEW zonal AS SELECT product_id, zone, is_trade, count(*) AS n, sum(paid) AS r, avg(units) AS m FROM sales GROUP BY 1, 2, 3;
SELECT regr_slope(q, week) AS trend FROM weekly;
SELECT avg(p) FILTER (WHERE week < 13) / avg(p) FILTER (WHERE week >= 13) AS price_index FROM weekly;
SELECT sum(r) FILTER (WHERE is_trade AND zone < 3) / sum(r) FILTER (WHERE is_trade) AS share FROM zonal;
SELECT count(*) FILTER (WHERE zone < 3) - count(*) FILTER (WHERE zone > 3) AS assortment_gap FROM zonal;
SELECT sum(CASE WHEN zone < 3 THEN r ELSE -r END) AS gap FROM zonal;
