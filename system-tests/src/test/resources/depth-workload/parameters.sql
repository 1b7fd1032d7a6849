-- name: amount
SELECT i FROM range(10, 50) t(i);
