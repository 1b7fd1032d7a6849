-- Guests buy at list prices. Equal rows without a parent have one hash, so they are missing together.
CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id) WITH (split_threshold = 300);
CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) COLOCATE WITH customers (customer_id);
INSERT INTO customers SELECT i - 1 FROM draws WHERE i <= 4000;
INSERT INTO sales SELECT 1 + floor(3999 * u), floor(20 * v), 10 + floor(20 * v) FROM draws WHERE i <= 12000;
INSERT INTO sales SELECT NULL, floor(20 * w), 10 + floor(20 * w) FROM draws WHERE i <= {2000..10000};
-- So do the rows of a split key.
INSERT INTO sales SELECT 0, floor(5 * u), 10 + floor(5 * u) FROM draws WHERE i <= {400..3000};

SELECT sum(amount) AS revenue FROM sales WHERE product_id = {1..19};
SELECT product_id, sum(amount) AS revenue, count(*) AS sale_count FROM sales GROUP BY product_id;
SELECT avg(amount) AS mean FROM sales WHERE product_id < {3..15};
SELECT count(*) AS sale_count FROM sales WHERE customer_id IS NULL AND product_id < {2..10};
