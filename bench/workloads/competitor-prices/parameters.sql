-- name: day
SELECT 'DATE ''' || (DATE '2024-01-01' + i::int) || '''' FROM range(330) t(i);

-- name: first_day
SELECT 'DATE ''' || (DATE '2024-01-01' + i::int) || '''' FROM range(5) t(i);

-- name: category
SELECT '''category ' || i || '''' FROM range(25) t(i);
