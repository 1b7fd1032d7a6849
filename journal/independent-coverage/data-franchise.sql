CREATE TABLE outlets (outlet_id integer PRIMARY KEY, format text, price_level numeric(4,2), rent numeric(10,2), opened_on date) DISTRIBUTED BY (outlet_id) WITH (split_threshold = 400);
INSERT INTO outlets SELECT i, CASE WHEN i % 40 = 0 THEN 'motorway' WHEN u < 0.3 THEN 'mall' ELSE 'street' END, CASE WHEN i % 40 = 0 THEN 1.3 ELSE 0.95 + 0.1 * v END, 3000 + 4000 * w, date '2025-01-01' - floor(2000 * v)::integer FROM draws WHERE i <= 240;
CREATE TABLE tickets (ticket_id bigint PRIMARY KEY, outlet_id integer NOT NULL, sold_on date, menu_id integer, guest_id integer, courier_id integer, total numeric(8,2), tip numeric(8,2), is_void boolean) COLOCATE WITH outlets (outlet_id) ON DELETE CASCADE;
INSERT INTO tickets SELECT i, outlet_id, date '2025-01-01' + (i * 180 / 60001)::integer, floor(40 * v * v), CASE WHEN w < 0.5 THEN CASE WHEN w < 0.45 THEN outlet_id * 100 + floor(220 * w) ELSE 100 + floor(24000 * v) END END, CASE WHEN w > 0.9 THEN outlet_id / 4 * 10 + i % 10 END, (9 + floor(40 * v * v) * 0.2) * price_level, CASE WHEN i % 10 = 0 THEN 1 + i % 3 ELSE 0 END, i % 199 = 0 OR outlet_id % 60 = 7 AND i % 9 = 0
FROM draws JOIN outlets ON outlet_id = 1 + floor(240 * power(u, 1.5))::integer WHERE i <= 60000;
CREATE TABLE guests (guest_id integer PRIMARY KEY, age integer, is_subscribed boolean) DISTRIBUTED BY (guest_id);
INSERT INTO guests SELECT i, 18 + floor(50 * v), u < 0.2 FROM draws WHERE i <= 24200;
CREATE TABLE couriers (courier_id integer PRIMARY KEY, fee numeric(6,2), vehicle text) DISTRIBUTED BY (courier_id);
INSERT INTO couriers SELECT i - 1, CASE WHEN u < 0.05 THEN 6 ELSE 3 + v END, CASE WHEN u < 0.05 THEN 'car' ELSE 'bicycle' END FROM draws WHERE i <= 610;
CREATE TABLE campaigns (campaign_id integer PRIMARY KEY, menu_id integer, starts_on date, ends_on date, budget numeric(10,2)) DISTRIBUTED BY (campaign_id);
INSERT INTO campaigns SELECT i, floor(40 * u), date '2025-01-01' + floor(170 * v)::integer, date '2025-01-04' + floor(170 * v + 10 * w)::integer, 500 + 1500 * w * w FROM draws WHERE i <= 60;
CREATE TABLE ingredient_costs (cost_date date, menu_id integer, cost numeric(6,2), PRIMARY KEY (cost_date, menu_id)) DISTRIBUTED BY (cost_date);
INSERT INTO ingredient_costs SELECT date '2025-01-01' + (i / 40)::integer, i % 40, (3 + i % 40 * 0.07) * (1 + i / 72000.0) + CASE WHEN i / 40 BETWEEN 100 AND 104 THEN 1.5 ELSE 0 END FROM draws WHERE i < 7200;
