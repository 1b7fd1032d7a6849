-- One account is large in a product and in a quotient of columns, but in no single column.

CREATE TABLE lines (customer_id integer, quantity integer, cost numeric(10,2), price numeric(10,2), amount numeric(10,2)) DISTRIBUTED BY (customer_id);
INSERT INTO lines SELECT i % 500, quantity, cost, 1.3 * cost, 1.3 * quantity * cost
FROM (SELECT i, CASE WHEN u < 0.02 THEN 10 ELSE 1 + i / 500 % 2 END AS quantity, CASE WHEN u > 0.98 THEN 100 ELSE 3 + floor(10 * v) END AS cost FROM draws WHERE i <= 10000) AS s;
INSERT INTO lines SELECT 9999, 10, 100, 0.05, 0.5 FROM generate_series(1, 20);

SELECT sum(quantity * cost) AS cost, sum(cost / price) AS ratio FROM lines;
