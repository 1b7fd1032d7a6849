SELECT * FROM products ORDER BY product_id
SELECT * FROM customers ORDER BY customer_id
SELECT * FROM orders ORDER BY order_id
SELECT * FROM line_items ORDER BY order_id, line_number
SELECT * FROM samples ORDER BY sample_id
SELECT * FROM tags ORDER BY tag
SELECT * FROM segment_revenue ORDER BY segment
SELECT * FROM heavy_tags ORDER BY tag
SELECT category, count(*), sum(amount - price) FROM line_items JOIN products USING (product_id) GROUP BY category ORDER BY category
SELECT customer_id, count(DISTINCT order_id), sum(amount) FROM orders JOIN line_items USING (order_id) GROUP BY customer_id ORDER BY customer_id
SELECT count(*), sum(amount) FROM orders JOIN line_items USING (order_id) WHERE placed BETWEEN '2026-02-01' AND '2026-02-15'
SELECT weight FROM tags WHERE tag = 'tag 42'
SELECT * FROM cohash.split_keys ORDER BY 1, 2
SELECT rolname FROM pg_roles WHERE rolcanlogin ORDER BY rolname
