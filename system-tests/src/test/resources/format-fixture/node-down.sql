-- The statements that node 0 misses, so that the other nodes keep their staged deltas.
INSERT INTO tags SELECT 'late tag ' || i, i FROM generate_series(1, 100) i;
INSERT INTO products VALUES (21, 'category 0', 21);
TRUNCATE truncated;
