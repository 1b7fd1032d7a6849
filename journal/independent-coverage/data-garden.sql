CREATE TABLE plants (plant_id integer PRIMARY KEY, kind text, list_price numeric(8,2), cost numeric(8,2)) DISTRIBUTED REPLICATED;
INSERT INTO plants SELECT i, CASE WHEN i > 270 THEN 'trees' WHEN i > 200 THEN 'shrubs' WHEN i % 2 = 0 THEN 'annuals' ELSE 'herbs' END, 4 + i * 0.08 + 5 * v, (4 + i * 0.08 + 5 * v) * (0.4 + 0.3 * u) FROM draws WHERE i <= 300;
CREATE TABLE centres (centre_id integer PRIMARY KEY, county text) DISTRIBUTED REPLICATED;
INSERT INTO centres SELECT i, 'county ' || i % 4 FROM generate_series(1, 17) AS g (i);
CREATE TABLE gardeners (gardener_id bigint PRIMARY KEY, is_landscaper boolean, centre_id integer, trade_discount numeric(3,2)) DISTRIBUTED BY (gardener_id) WITH (split_threshold = 200);
INSERT INTO gardeners SELECT i, i <= 150, 1 + floor(16 * power(w, 1.3)), CASE WHEN i <= 150 THEN 0.05 + round((0.2 * v)::numeric, 2) ELSE 0 END FROM draws WHERE i <= 10000;
CREATE TABLE visits (visit_id bigint PRIMARY KEY, gardener_id bigint, centre_id integer REFERENCES centres, visited_on date, delivery_charge numeric(6,2)) COLOCATE WITH gardeners (gardener_id) ON DELETE CASCADE;
INSERT INTO visits SELECT i, gardener_id, centre_id, date '2025-01-01' + floor(182 * (v + w))::integer, CASE WHEN is_landscaper AND i % 3 = 0 THEN 25 WHEN i % 37 = 0 THEN 12 END
FROM draws JOIN gardeners ON gardener_id = CASE WHEN i % 60 = 0 THEN 1 WHEN i % 5 = 0 THEN 2 + floor(149 * power(u, 1.3))::integer ELSE 151 + floor(9850 * power(u, 1.2))::integer END WHERE i <= 24000;
CREATE TABLE sold (sold_id bigint PRIMARY KEY, visit_id bigint NOT NULL, plant_id integer REFERENCES plants, quantity integer, unit_price numeric(8,2)) COLOCATE WITH visits (visit_id) ON DELETE CASCADE;
INSERT INTO sold SELECT i, visit_id, plant_id, 1 + floor(CASE WHEN is_landscaper THEN 6 ELSE 3 END * w * w), list_price * (1 - trade_discount) * CASE WHEN visited_on >= date '2025-10-15' AND plant_id <= 200 THEN 0.6 ELSE 1 END
FROM (SELECT i, w, visit_id, visited_on, is_landscaper, trade_discount, (1 + floor(300 * power(v, CASE WHEN is_landscaper THEN 0.4 ELSE 2 END)))::integer AS plant_id FROM draws JOIN visits ON visit_id = (i - 30000) / 3 JOIN gardeners USING (gardener_id) WHERE i % 3 = 0 OR u < 0.5) d JOIN plants USING (plant_id);
CREATE TABLE rival_prices (plant_id integer, rival text, rival_price numeric(8,2), PRIMARY KEY (plant_id, rival)) DISTRIBUTED BY (plant_id);
INSERT INTO rival_prices SELECT plant_id, 'rival ' || i / 300, list_price * (0.85 + 0.3 * v) FROM draws JOIN plants ON plant_id = 1 + i % 300 WHERE i < 1200 AND u < 0.8;
DELETE FROM gardeners WHERE gardener_id % 23 = 5;
DELETE FROM visits WHERE visit_id % 31 = 2;
CREATE VIEW garden_sales AS SELECT sold_id, visit_id, gardener_id, v.centre_id, county, visited_on, is_landscaper, plant_id, kind, list_price, cost, quantity, unit_price, quantity * unit_price AS revenue FROM sold JOIN visits v USING (visit_id) JOIN gardeners USING (gardener_id) JOIN plants USING (plant_id) JOIN centres c ON c.centre_id = v.centre_id;
