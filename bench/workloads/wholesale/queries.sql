-- name: line_count
SELECT count(*) AS line_count FROM order_lines JOIN orders USING (order_id) WHERE order_date >= ${date};
