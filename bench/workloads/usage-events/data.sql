-- name: sites
SELECT i, 'City ' || (i % 150), 'Country ' || (i % 10), 10 + hash(i) % 90 FROM range(2000) t(i) WHERE ${batch} = 0;

-- name: services
SELECT 'S-' || i, 'Family ' || (hash(i) % 15), 'Service ' || md5(i::text), (0.5 + hash(i, 1) % 90000 / 10000)::decimal(10,4)
FROM range(5000) t(i) WHERE ${batch} = 0;

-- name: accounts
SELECT i * 7919, 'user' || i || '@' || ['mail', 'post', 'corp'][(hash(i) % 3 + 1)::int] || '.example', (10000 + hash(i, 1) % 89999)::text,
  ['free', 'basic', 'plus', 'team'][(hash(i, 2) % 4 + 1)::int],
  CASE WHEN hash(i, 3) % 10 > 0 THEN DATE '1950-01-01' + (hash(i, 4) % 20000)::int END,
  TIMESTAMP '2021-01-01' + to_seconds(hash(i, 5) % 94000000), hash(i, 6) % 7 = 0
FROM range(${lines} // 50) t(i) WHERE ${batch} = 0;

-- name: sessions
SELECT i, floor(pow(hash(i) % 1000003 / 1000003, 2) * (${lines} // 50))::bigint * 7919, hash(i, 1) % 2000, started_at,
  CASE WHEN hash(i, 2) % 50 > 0 THEN started_at + to_seconds(600 + hash(i, 3) % 5000) END,
  ['phone', 'tablet', 'desktop'][(hash(i, 4) % 3 + 1)::int], CASE WHEN hash(i, 5) % 3 = 0 THEN 1 + hash(i, 6) % 5 END
FROM (SELECT i, TIMESTAMP '2024-01-01' + to_seconds(i * 63072000 // (${lines} // 5)) AS started_at
  FROM range(${lines}::bigint // 5 * ${batch} // ${batches}, ${lines}::bigint // 5 * (${batch} + 1) // ${batches}) t(i));

-- name: events
SELECT i, n, 'S-' || (floor(pow(5000, hash(k) % 100000 / 100000))::int - 1),
  TIMESTAMP '2024-01-01' + to_seconds(i * 63072000 // (${lines} // 5) + n * 60 + hash(k + 1) % 60),
  ['view', 'view', 'search', 'start', 'pay'][(hash(k + 2) % 5 + 1)::int], 1 + hash(k + 3) % 40, hash(k + 4) % 1000000 / 777,
  ((1 + hash(k + 5) % 20000) / 100)::decimal(12,2), CASE WHEN hash(k + 6) % 4 = 0 THEN (hash(k + 7) % 500 / 100)::decimal(12,2) END,
  hash(k + 8) % 30 = 0
FROM (SELECT i, n, (i * 10 + n) * 10 AS k
  FROM range(${lines}::bigint // 5 * ${batch} // ${batches}, ${lines}::bigint // 5 * (${batch} + 1) // ${batches}) t(i), range(9) u(n)
  WHERE n <= hash(i, 7) % 9) ORDER BY i, n;
