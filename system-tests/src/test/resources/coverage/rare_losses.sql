-- Each group rarely lacks a row, but a filter selects the groups that do, and an expression reads several such values.

CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, year integer, day integer, price numeric(10,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 500, 2021 + i / 500 % 4, floor(240 * v), exp(3 * w) FROM draws WHERE i <= 4000;
-- Of 100 products, 2 have no recent sale, 8 have one, and the others two.
INSERT INTO sales SELECT 4000 + i, i % 500, 2025, 300 + floor(30 * v), exp(3 * w) FROM draws WHERE i <= 1000 AND i % 100 >= CASE WHEN i <= 500 THEN 2 ELSE 10 END;

SELECT product_id, max(day) AS last_day FROM sales GROUP BY product_id HAVING max(day) < 270;
SELECT product_id, count(*) AS sales FROM sales WHERE year = 2025 GROUP BY product_id HAVING count(*) < 2;
SELECT product_id, max(day) AS last_day FROM sales GROUP BY product_id ORDER BY max(day), product_id LIMIT 10;
SELECT product_id, count(DISTINCT year) AS years FROM sales GROUP BY product_id HAVING count(DISTINCT year) < 5;
SELECT product_id, (max(price) FILTER (WHERE year < 2023) - min(price) FILTER (WHERE year < 2023))
  - (max(price) FILTER (WHERE year >= 2023) - min(price) FILTER (WHERE year >= 2023)) AS change FROM sales GROUP BY product_id;
SELECT product_id, a.price + b.price + c.price + d.price AS total
FROM (SELECT product_id, max(price) AS price FROM sales WHERE year = 2021 GROUP BY product_id) AS a
JOIN (SELECT product_id, max(price) AS price FROM sales WHERE year = 2022 GROUP BY product_id) AS b USING (product_id)
JOIN (SELECT product_id, max(price) AS price FROM sales WHERE year = 2023 GROUP BY product_id) AS c USING (product_id)
JOIN (SELECT product_id, max(price) AS price FROM sales WHERE year = 2024 GROUP BY product_id) AS d USING (product_id);
SELECT sale_id, max(price) OVER product - min(price) OVER product + max(day) OVER product - min(day) OVER product AS spread
FROM sales WHERE product_id < 100 WINDOW product AS (PARTITION BY product_id);
SELECT product_id FROM (SELECT DISTINCT ON (product_id) product_id, year FROM sales ORDER BY product_id, year DESC) AS latest WHERE year < 2025;
SELECT product_id FROM (SELECT DISTINCT ON (product_id) product_id, year FROM sales WHERE sale_id <= 4500 ORDER BY product_id, year DESC) AS latest WHERE year < 2025;
SELECT sale_id FROM (SELECT sale_id, sale_id - lag(sale_id) OVER (ORDER BY sale_id) AS gap FROM sales) AS gaps WHERE gap > 1;
