CREATE TABLE products (product_id integer PRIMARY KEY, category integer, brand text, price numeric(10,2), cost numeric(10,2)) DISTRIBUTED REPLICATED;
INSERT INTO products SELECT i, floor(12 * w * w), 'brand ' || i % 37, floor(8 + 20 * u) + 0.99, CASE WHEN i % 19 <> 0 THEN (9 + 20 * u) * (0.45 + 0.45 * v) END FROM draws WHERE i <= 600;
CREATE TABLE stores (store_id integer PRIMARY KEY, region text) DISTRIBUTED REPLICATED;
INSERT INTO stores SELECT i, CASE WHEN i > 28 THEN 'islands' ELSE 'region ' || i % 4 END FROM generate_series(1, 31) AS g (i);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text, birth_year integer, signup_date date) DISTRIBUTED BY (customer_id);
INSERT INTO customers SELECT i, CASE WHEN i % 100 = 7 THEN 'trade' WHEN u < 0.004 THEN 'staff' WHEN u < 0.2 THEN 'member' WHEN u < 0.9 THEN 'standard' END, CASE WHEN v < 0.6 THEN 1940 + floor(100 * v) END, date '2020-01-01' + floor(1800 * w)::integer FROM draws WHERE i <= 12000;
CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, store_id integer REFERENCES stores, order_date date, channel text, coupon text, shipping numeric(8,2)) COLOCATE WITH customers (customer_id);
INSERT INTO orders SELECT i, CASE WHEN i % 8 <> 0 THEN customer_id END, 1 + floor(30 * power(CASE WHEN v < 0.85 THEN (customer_id * 7919 % 1000) / 1000.0::float8 ELSE w END, 2)), date '2025-01-01' + (i * 365 / 36001)::integer,
  CASE WHEN w < 0.003 THEN 'phone' WHEN w < 0.35 THEN 'web' ELSE 'store' END, CASE WHEN v < 0.001 THEN 'VIP50' WHEN v < 0.08 THEN 'SAVE10' WHEN i BETWEEN 32000 AND 32600 AND v < 0.7 THEN 'FRIDAY' END, CASE WHEN w < 0.2 THEN 4.95 WHEN w < 0.35 THEN 0 END
FROM (SELECT *, (1 + floor(power(u, 1.25) * 11500))::bigint AS customer_id FROM draws WHERE i <= 36000) d;
CREATE TABLE lines (line_id bigint PRIMARY KEY, order_id bigint NOT NULL, product_id integer REFERENCES products, quantity integer, discount numeric(3,2), amount numeric(12,2)) COLOCATE WITH orders (order_id);
INSERT INTO lines SELECT i, order_id, product_id, quantity, discount, quantity * price * (1 - discount)
FROM (SELECT i, order_id, (1 + floor(power(v, 2.5) * 590))::integer AS product_id,
    CASE WHEN customer_id % 100 = 7 AND w < 0.3 THEN 6 WHEN w < 0.0004 THEN 12 WHEN w < 0.025 THEN -1 WHEN w < 0.75 THEN 1 ELSE 2 + i % 3 END AS quantity,
    CASE WHEN coupon = 'VIP50' THEN 0.5 WHEN coupon = 'FRIDAY' THEN 0.3 WHEN coupon = 'SAVE10' THEN 0.1 WHEN customer_id % 100 = 7 THEN 0.2 WHEN i % 811 = 0 THEN 0.7 WHEN i % 9 = 0 THEN 0.15 ELSE 0 END AS discount
  FROM (SELECT *, CASE WHEN i > 64000 THEN i - 64000 ELSE 1 + floor(u * 12000)::bigint * 3 END AS order_id FROM draws WHERE i > 20000) d JOIN orders USING (order_id)) l JOIN products USING (product_id);
CREATE TABLE refunds (refund_id bigint PRIMARY KEY, order_id bigint, reason text, refund numeric(10,2)) COLOCATE WITH orders (order_id);
INSERT INTO refunds SELECT line_id, order_id, CASE WHEN line_id % 1961 = 0 THEN 'fraud' WHEN line_id % 3 = 0 THEN 'damaged' ELSE 'unwanted' END, amount FROM lines WHERE line_id % 53 = 0 AND amount > 0;
CREATE TABLE competitor_prices (product_id integer, month integer, competitor text, competitor_price numeric(10,2), PRIMARY KEY (product_id, month, competitor)) DISTRIBUTED BY (product_id);
INSERT INTO competitor_prices SELECT product_id, 1 + i / 600 % 12, 'competitor ' || i / 7200, price * (0.8 + 0.3 * v + 0.03 * (i / 7200)) FROM draws JOIN products ON product_id = 1 + i % 600 WHERE i < 21600 AND u < 0.9 - 0.35 * (i / 7200);
CREATE TABLE inventory (product_id integer, store_id integer, units integer, PRIMARY KEY (product_id, store_id)) DISTRIBUTED BY (product_id);
INSERT INTO inventory SELECT 1 + i % 600, 1 + i / 600, floor(20 * v * v) FROM draws WHERE i < 18000 AND w < 0.8;
