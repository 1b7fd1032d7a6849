-- Only DuckDB has this function.
-- name: unsupported_function
SELECT kurtosis(amount) AS excess_kurtosis FROM charges;

-- name: revenue_by_plan
SELECT plan_name, sum(amount) AS revenue
FROM charges JOIN accounts USING (account_id)
WHERE amount BETWEEN ${amount} AND ${amount} + 30
GROUP BY plan_name;
