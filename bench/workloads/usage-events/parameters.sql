-- name: time
SELECT 'TIMESTAMP ''' || (DATE '2024-12-01' + i::int) || '''' FROM range(60) t(i);

-- name: number
SELECT i FROM range(25, 36) t(i);
