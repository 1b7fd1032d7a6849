-- name: products
SELECT i, 'category ' || hash(i) % 25 FROM range(5000) t(i) WHERE ${batch} = 0;

-- name: list_prices
SELECT p, DATE '2023-12-20' + (14 * n + hash(p, n) % 10)::int, (500 + hash(p, 1) % 9000 + hash(p, n, 2) % 400) / 100
FROM range(5000) t(p), range(27) u(n) WHERE ${batch} = 0;

-- name: sales
SELECT hash(i, 1) % (${lines} // 40), DATE '2024-01-01' + (i * 366 // ${lines})::int, p, hash(i, 3) % 100, 1 + hash(i, 4) % 4,
  (400 + hash(p, 1) % 9000 + hash(i, 5) % 500) / 100
FROM (SELECT i, floor(5000 * pow(hash(i) % 1000000 / 1e6, 2))::bigint AS p
  FROM range(${lines} // ${batches} * ${batch}, ${lines} // ${batches} * (${batch} + 1)) t(i));

-- name: competitor_prices
SELECT p, DATE '2024-01-01' + d::int, 'competitor ' || c, (400 + hash(p, 1) % 9000 + hash(p * 2000 + d * 3 + c) % 600) / 100
FROM range(366) t(d), range(5000) u(p), range(3) v(c) WHERE d * ${batches} // 366 = ${batch};

-- name: inventory
SELECT p, DATE '2024-01-01' + d::int, s, hash(p * 40000 + d * 100 + s) % 50
FROM range(366) t(d), range(5000) u(p), range(1 + ${lines} // 4000000) v(s) WHERE d * ${batches} // 366 = ${batch};
