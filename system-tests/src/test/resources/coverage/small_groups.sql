-- Groups of a few rows, in which one missing row crosses a threshold or is most of a divisor.

CREATE TABLE uses (use_id bigint, pair_id integer, triple_id integer, set_id integer, amount numeric(8,2)) DISTRIBUTED BY (use_id);
INSERT INTO uses SELECT i, i / 2, i / 3, i / 6, 100 FROM draws WHERE i <= 2000 AND u < 0.98;
CREATE TABLE sales (sale_id bigint, product_id integer, year integer, amount numeric(10,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 1000, 2024 + i / 1000 % 2, 1 + 1000 * u * u * u FROM draws WHERE i <= 12000;

SELECT count(*) AS cards FROM (SELECT pair_id FROM uses GROUP BY pair_id HAVING count(*) >= 2) AS g;
SELECT count(*) AS cards FROM (SELECT pair_id FROM uses GROUP BY pair_id HAVING count(*) < 2) AS g;
SELECT count(*) AS cards FROM (SELECT triple_id FROM uses GROUP BY triple_id HAVING count(*) >= 3) AS g;
SELECT count(*) AS cards FROM (SELECT set_id FROM uses GROUP BY set_id HAVING count(*) >= 6) AS g;
SELECT sum(total) FILTER (WHERE total > 150) AS total, avg((total > 150)::integer) AS share FROM (SELECT sum(amount) AS total FROM uses GROUP BY pair_id) AS g;
SELECT uses, count(*) AS cards FROM (SELECT count(*) AS uses FROM uses GROUP BY pair_id) AS g GROUP BY uses;
SELECT avg(this_year / last_year) AS growth FROM (SELECT sum(amount) FILTER (WHERE year = 2025) AS this_year,
  sum(amount) FILTER (WHERE year = 2024) AS last_year FROM sales GROUP BY product_id) AS g;
SELECT avg(1000 / total) AS inverse, avg(ln(total)) AS logarithm FROM (SELECT sum(amount) AS total FROM sales WHERE year = 2024 GROUP BY product_id) AS g;
SELECT avg(a.total / b.total) AS growth FROM (SELECT product_id, sum(amount) AS total FROM sales WHERE year = 2025 GROUP BY product_id) AS a
JOIN (SELECT product_id, sum(amount) AS total FROM sales WHERE year = 2024 GROUP BY product_id) AS b USING (product_id);
