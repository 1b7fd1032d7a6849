-- name: accounts
SELECT i, ['basic', 'plus, "annual"', '', NULL][i % 4 + 1] FROM range(100) t(i) WHERE ${batch} = 0;

-- name: charges
SELECT i, hash(i) % 100, (hash(i, 1) % 10000 / 100)::decimal(10,2)
FROM range(${lines} * ${batch}::bigint // ${batches}, ${lines} * (${batch}::bigint + 1) // ${batches}) t(i);
