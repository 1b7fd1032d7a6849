-- A missing row gives its successor another predecessor, and so a gap that does not exist.

CREATE TABLE sales (sale_id bigint PRIMARY KEY, store integer, day integer, price numeric(8,2)) DISTRIBUTED BY (sale_id);
INSERT INTO sales SELECT i, i % 10, i / 10, 10 + i % 10 + i / 1000 FROM draws WHERE i <= 3000 AND u < 0.99;
CREATE VIEW changes AS
SELECT day - lag(day) OVER days AS gap, price / lag(price) OVER days AS ratio FROM sales WINDOW days AS (PARTITION BY store ORDER BY day);

SELECT count(*) FILTER (WHERE gap > 1) AS closures, avg(gap) AS mean_gap, max(gap) AS longest, avg(ratio) AS mean_ratio FROM changes;

SELECT gap, count(*) AS day_count FROM changes WHERE gap IS NOT NULL GROUP BY gap;

SELECT count(*) AS long_spans
FROM (SELECT day - min(day) OVER (PARTITION BY store ORDER BY day ROWS 3 PRECEDING) AS span FROM sales) AS spans WHERE span > 3;
