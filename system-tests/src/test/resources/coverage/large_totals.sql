-- Selections of large totals among tied, skewed and one-customer groups. The last three select small ones.

CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id);
CREATE TABLE sales (id integer PRIMARY KEY, customer integer NOT NULL REFERENCES customers (id), tied integer NOT NULL, zipf integer NOT NULL, own integer NOT NULL,
  amount integer NOT NULL, rebate integer NOT NULL) COLOCATE WITH customers (customer);
INSERT INTO customers SELECT i FROM generate_series(0, 6000) AS g (i);
INSERT INTO sales SELECT i, floor(6000 * u * u), i % 500, floor(power(3000, v)), CASE WHEN w < 0.5 THEN floor(6000 * u * u) / 3 ELSE floor(2000 * v) END,
  least(3000, 10 / sqrt(w)), CASE WHEN i % 53 = 0 THEN 500 * v ELSE 0 END FROM draws WHERE i <= 30000;
SELECT tied, count(*) AS n, sum(rebate) AS rebates FROM sales GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10;
SELECT tied, sum(amount) AS total, sum(rebate) AS rebates, avg(amount) AS mean FROM sales GROUP BY 1 ORDER BY total DESC, 1 LIMIT 10;
SELECT tied, sum(rebate) AS rebates, count(*) AS n FROM sales GROUP BY 1 ORDER BY rebates DESC, 1 LIMIT 1;
SELECT own, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1 ORDER BY total DESC, 1 LIMIT 3;
SELECT own, count(*) AS n, sum(rebate) AS rebates FROM sales GROUP BY 1 HAVING count(*) > 40;
SELECT zipf, count(*) AS n, sum(amount) AS total FROM sales GROUP BY 1 HAVING count(*) >= 12;
SELECT tied, count(*) AS n FROM sales GROUP BY 1 HAVING count(*) >= 60 AND sum(amount) > 1500;
SELECT zipf, tied, sum(amount) AS total FROM sales GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 20;
SELECT own, max(amount) AS largest, count(DISTINCT customer) AS buyers FROM sales GROUP BY 1 ORDER BY buyers DESC, 1 LIMIT 5;
SELECT tied, count(*) AS n FROM sales GROUP BY 1 ORDER BY n, 1 LIMIT 3;
SELECT tied, count(*) AS n FROM sales GROUP BY 1 HAVING count(*) < 60;
SELECT tied, sum(amount) AS total FROM sales GROUP BY 1 ORDER BY -sum(amount) DESC, 1 LIMIT 3;
