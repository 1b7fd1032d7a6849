-- name: cohashed_stock_value
SELECT competitor, sum(units * price) AS stock_value
FROM inventory i JOIN competitor_prices c ON c.product_id = i.product_id AND price_date = stock_date
WHERE stock_date >= ${first_day} GROUP BY competitor;

-- name: year_price_gap
SELECT category, avg(unit_price) AS our_price, avg(price) AS their_price, count(*) AS pair_count
FROM sales s JOIN products USING (product_id) JOIN competitor_prices c ON c.product_id = s.product_id AND price_date = sale_date
WHERE sale_date >= ${first_day} GROUP BY category;

-- name: year_price_index
SELECT competitor, sum(quantity * unit_price) AS our_value, sum(quantity * price) AS their_value
FROM sales s JOIN competitor_prices c ON c.product_id = s.product_id AND price_date = sale_date
WHERE sale_date >= ${first_day} GROUP BY competitor;

-- name: year_undercut_revenue
SELECT count(*) AS line_count, sum(quantity * unit_price) AS revenue FROM sales s
WHERE sale_date >= ${first_day}
  AND unit_price > (SELECT min(price) FROM competitor_prices c WHERE c.product_id = s.product_id AND price_date = sale_date);

-- name: month_category_index
SELECT competitor, sum(quantity * unit_price) AS our_value, sum(quantity * price) AS their_value
FROM sales s JOIN products USING (product_id) JOIN competitor_prices c ON c.product_id = s.product_id AND price_date = sale_date
WHERE category = ${category} AND sale_date BETWEEN ${day} AND ${day} + 29 GROUP BY competitor;

-- name: stock_at_large_sales
SELECT s.store_id, count(*) AS line_count, avg(units) AS units
FROM sales s JOIN inventory i ON i.product_id = s.product_id AND i.store_id = s.store_id AND stock_date = sale_date
WHERE quantity = 4 AND unit_price > 95 AND sale_date >= ${first_day} GROUP BY s.store_id;

-- name: as_of_discount
SELECT category, sum(quantity * (list_price - unit_price)) AS discount
FROM sales s JOIN products USING (product_id),
  LATERAL (SELECT list_price FROM list_prices p WHERE p.product_id = s.product_id AND valid_from <= sale_date ORDER BY valid_from DESC LIMIT 1) p
WHERE sale_date >= ${first_day} GROUP BY category;
