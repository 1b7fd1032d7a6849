-- Half of the bookings belong to 250 clients with higher fares, whose partitions are outliers.
CREATE TABLE clients (client_id bigint PRIMARY KEY) DISTRIBUTED BY (client_id) WITH (split_threshold = off);
INSERT INTO clients SELECT i FROM generate_series(1, 15000) AS g (i);
CREATE TABLE bookings (booking_id bigint PRIMARY KEY, client_id bigint, day integer, fare integer) COLOCATE WITH clients (client_id);
INSERT INTO bookings SELECT i, client_id, floor(300 * v), CASE WHEN client_id <= 250 THEN 450 + client_id * 2 ELSE client_id % 600 END FROM (SELECT *, CASE WHEN i % 2 = 0 THEN 1 + floor(250 * u) ELSE 251 + floor(14750 * u) END::integer AS client_id FROM draws WHERE i <= 30000) d;
SELECT count(*) AS n FROM (SELECT fare, row_number() OVER (PARTITION BY day ORDER BY booking_id) AS position FROM bookings) w WHERE position > 1 AND fare > 800;
SELECT percentile_cont(0.8) WITHIN GROUP (ORDER BY fare) AS p80 FROM (SELECT fare FROM bookings UNION ALL SELECT 1) t;
