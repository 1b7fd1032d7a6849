CREATE TABLE members (card text PRIMARY KEY, member_number integer, town integer, contract_rate numeric(3,2)) DISTRIBUTED BY (card);
INSERT INTO members SELECT 'C' || i, i, floor(150 * power(u, 3)), CASE WHEN v < 0.002 THEN 0.4 WHEN v < 0.03 THEN 0.1 END FROM draws WHERE i <= 3000 AND i % 11 <> 0;
CREATE TABLE receipts (receipt_id bigint PRIMARY KEY, card text, sold_at timestamp, item integer, litres double precision, pump_price numeric(6,3), paid numeric(10,2), voucher numeric(8,2), status text) COLOCATE WITH members (card) ON DELETE CASCADE;
INSERT INTO receipts SELECT i, card, timestamp '2026-01-01' + i * interval '5 minutes', CASE WHEN w < 0.9 THEN m % 5 ELSE 5 + floor(400 * (w - 0.9)) END, 20 + 30 * v, 1.6 + i / 5000 * 0.01, (20 + 30 * v) * (1.6 + i / 5000 * 0.01) * (1 - coalesce(contract_rate, 0)), CASE WHEN m % 97 = 0 AND v < 0.8 THEN 5 WHEN v < 0.002 THEN 25 END, CASE WHEN m % 401 = 0 AND w < 0.7 OR w < 0.001 THEN 'unpaid' ELSE 'paid' END
FROM (SELECT *, (1 + floor(u * 4000))::integer AS m FROM draws WHERE i > 3000 AND i <= 63000) d LEFT JOIN members ON member_number = m;
INSERT INTO receipts SELECT i, 'C' || (1 + 11 * (i % 40)), timestamp '2026-08-08' + (i - 63000) * interval '10 minutes', 1, 200 + 300 * v, 1.55, (200 + 300 * v) * 1.55, NULL, 'account' FROM draws WHERE i > 63000 AND i <= 65000;
INSERT INTO receipts SELECT receipt_id + 100000, card, sold_at + interval '3 days', item, -litres, pump_price, -paid, NULL, 'refund' FROM receipts WHERE receipt_id % 173 = 0;
CREATE TABLE tickets (ticket_id bigint PRIMARY KEY, card text, compensation numeric(8,2)) DISTRIBUTED BY (ticket_id);
INSERT INTO tickets SELECT i, 'C' || (1 + floor(3000 * v * v))::integer, CASE WHEN w < 0.3 THEN 10 + 50 * u END FROM draws WHERE i <= 4000;
