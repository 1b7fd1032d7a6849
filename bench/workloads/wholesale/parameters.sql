-- name: date
SELECT 'DATE ''' || (DATE '2024-01-01' + i::integer) || '''' FROM range(365) t(i);
