-- A private schema, never stored in the cluster. See QueryWarmUp.
CREATE TABLE dimension (id integer PRIMARY KEY, name text NOT NULL, factor numeric(8,2)) DISTRIBUTED REPLICATED;
CREATE TABLE parent (id bigint PRIMARY KEY, kind text, day date NOT NULL) DISTRIBUTED BY (id);
CREATE TABLE child (parent_id bigint REFERENCES parent (id), position integer, dimension_id integer REFERENCES dimension (id),
  value numeric(12,2), PRIMARY KEY (parent_id, position)) COLOCATE WITH parent (parent_id);
CREATE TABLE event (id bigint PRIMARY KEY, item_id integer, amount integer) DISTRIBUTED BY (id);

INSERT INTO event SELECT i, i % 600, i % 97 FROM generate_series(1, 1000) i;
INSERT INTO dimension VALUES (1, 'a', 0.5), (2, 'b', 1.5);
INSERT INTO parent VALUES (1, 'x', '2020-01-01'), (2, 'y', '2020-02-01'), (3, NULL, '2021-03-01');
INSERT INTO child VALUES (1, 1, 1, 10), (1, 2, 2, 20), (2, 1, 1, 30), (3, 1, 2, -5);

SELECT name, date_trunc('month', day)::date AS month, sum(value * (1 - factor)) AS total, avg(value), count(*)
FROM child c JOIN parent p ON c.parent_id = p.id JOIN dimension d ON c.dimension_id = d.id
WHERE day >= DATE '2020-01-01' AND kind IN ('x', 'y') AND value BETWEEN 0 AND 100
GROUP BY 1, 2 HAVING count(*) > 0 ORDER BY total DESC, name LIMIT 3;

SELECT extract(year FROM day), sum(CASE WHEN kind LIKE 'x%' THEN value ELSE 0 END) / sum(value), min(value), max(day),
  count(DISTINCT parent_id), sum(value) / sum(sum(value)) OVER ()
FROM child JOIN parent ON parent_id = id GROUP BY 1 ORDER BY 1;

SELECT kind, stddev(total), percentile_cont(0.5) WITHIN GROUP (ORDER BY total)
FROM parent p LEFT JOIN (SELECT parent_id, sum(value) AS total FROM child GROUP BY parent_id) totals ON parent_id = id
WHERE EXISTS (SELECT 1 FROM child WHERE parent_id = p.id AND value > (SELECT avg(value) FROM child))
GROUP BY kind;

-- Has enough groups for the sample of an overloaded coordinator.
SELECT item_id, sum(amount) FROM event WHERE amount > 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
