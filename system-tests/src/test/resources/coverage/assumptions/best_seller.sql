-- Among over 25,000 products, a few hold most of the error of a square or of a quotient.
SET partitions = 100;
CREATE TABLE sales (sale_id bigint, product_id integer, amount integer, cost integer) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i + 100000 * n, (i + 100000 * n) % {100000..120000}, 10 + 10 * u, 5 + 5 * v FROM draws, generate_series(0, 2) AS g (n);
INSERT INTO sales SELECT -i, -1 - i % {1..3}, 10 + 10 * w, 5 + 5 * u FROM draws WHERE i <= {10000..40000};
CREATE VIEW totals AS SELECT product_id, sum(amount)::float8 AS revenue, sum(cost)::float8 AS cost FROM sales GROUP BY product_id;

SELECT sum(revenue * revenue) AS squares, stddev(revenue) AS deviation FROM totals;
