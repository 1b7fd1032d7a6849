-- Model-written, without sight of the engine: ad hoc queries of the pricing analysts of an equipment rental company.
-- name: monthly_rate_realization
SELECT date_trunc('month', out_on)::date AS month, sum(revenue) AS revenue, sum(revenue) / sum(list_day_rate * quantity * billed_days) AS realization
FROM rental_lines WHERE out_on >= ${year_start} AND out_on < ${year_start} + 365 GROUP BY 1 ORDER BY 1;

-- name: margin_by_region_and_category
SELECT b.region, e.category, sum(l.revenue) AS revenue, 1 - sum(l.ownership_cost) / nullif(sum(l.revenue), 0) AS margin
FROM rental_lines l JOIN contracts c USING (contract_id) JOIN branches b USING (branch_id) JOIN equipment_classes e USING (class_id)
WHERE c.starts_on BETWEEN ${day} AND ${day} + 90 GROUP BY ROLLUP (b.region, e.category);

-- name: discount_by_tier_and_duration
SELECT a.price_tier, CASE WHEN l.billed_days >= 28 THEN 'monthly' WHEN l.billed_days >= 7 THEN 'weekly' ELSE 'daily' END AS duration,
  count(*) AS line_count, avg(1 - l.day_rate / l.list_day_rate) AS average_discount
FROM accounts a JOIN contracts c USING (account_id) JOIN rental_lines l USING (contract_id) WHERE l.out_on >= ${recent_day} GROUP BY 1, 2;

-- name: revenue_below_floor
SELECT coalesce(l.override_reason, 'none') AS reason, count(*) AS line_count, sum((r.floor_day_rate - l.day_rate) * l.quantity * l.billed_days) AS shortfall
FROM rental_lines l JOIN book_rates r ON r.class_id = l.class_id AND l.out_on >= r.valid_from AND l.out_on < r.valid_until
WHERE l.day_rate < r.floor_day_rate AND l.out_on BETWEEN ${year_start} AND ${year_start} + 364 GROUP BY 1;

-- name: largest_accounts
SELECT a.account_id, a.account_name, sum(l.revenue) AS revenue, sum(l.revenue - l.ownership_cost) AS contribution, count(DISTINCT c.branch_id) AS branch_count
FROM accounts a JOIN contracts c USING (account_id) JOIN rental_lines l USING (contract_id)
WHERE c.starts_on >= ${year_start} AND c.starts_on < ${year_start} + 365 GROUP BY 1, 2 ORDER BY revenue DESC, a.account_id LIMIT 25;

-- name: like_for_like_rate_change
WITH class_rates AS (
  SELECT class_id, sum(revenue) FILTER (WHERE out_on >= ${month}) AS current_revenue, sum(quantity * billed_days) FILTER (WHERE out_on >= ${month}) AS current_days,
    sum(revenue) FILTER (WHERE out_on < ${month}) AS prior_revenue, sum(quantity * billed_days) FILTER (WHERE out_on < ${month}) AS prior_days
  FROM rental_lines WHERE out_on BETWEEN ${month} AND ${month} + 89 OR out_on BETWEEN ${month} - 365 AND ${month} - 276 GROUP BY class_id)
SELECT e.category, sum(current_revenue) / sum(prior_revenue / prior_days * current_days) - 1 AS rate_change
FROM class_rates JOIN equipment_classes e USING (class_id) WHERE current_days > 0 AND prior_revenue > 0 GROUP BY 1;

-- name: rate_quartiles_of_class
SELECT b.region, percentile_cont(0.25) WITHIN GROUP (ORDER BY l.day_rate::double precision) AS first_quartile,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY l.day_rate::double precision) AS median_rate, percentile_cont(0.75) WITHIN GROUP (ORDER BY l.day_rate::double precision) AS third_quartile
FROM rental_lines l JOIN contracts c USING (contract_id) JOIN branches b USING (branch_id) WHERE l.class_id = ${class} AND l.out_on >= ${recent_day} GROUP BY 1;

-- name: capped_increase_impact
SELECT a.price_tier, sum((least(l.day_rate * (1 + ${increase}), l.list_day_rate) - l.day_rate) * l.quantity * l.billed_days) AS added_revenue, count(DISTINCT a.account_id) AS account_count
FROM rental_lines l JOIN contracts c USING (contract_id) JOIN accounts a USING (account_id) JOIN equipment_classes e USING (class_id)
WHERE e.category IN (${category}, ${attachment_category}) AND l.out_on >= ${recent_day} AND l.day_rate < l.list_day_rate GROUP BY 1;

-- name: waived_delivery_fees
SELECT b.district, count(*) AS delivery_count, avg(CASE WHEN c.delivery_fee = 0 THEN 1.0 ELSE 0.0 END) AS waived_share, sum(c.delivery_fee)::double precision / sum(c.delivery_miles) AS fee_per_mile
FROM contracts c JOIN branches b USING (branch_id) WHERE c.delivery_miles > ${miles} AND c.starts_on >= ${year_start} GROUP BY 1;

-- name: damage_waiver_attachment
SELECT a.trade, c.channel, count(*) AS contract_count, count(*) FILTER (WHERE c.has_damage_waiver) * 100.0 / count(*) AS attachment_percent
FROM contracts c JOIN accounts a USING (account_id) WHERE c.starts_on BETWEEN ${day} AND ${day} + 120 AND a.price_tier <> 'national' GROUP BY 1, 2;

-- name: contract_value_histogram
WITH totals AS (SELECT contract_id, sum(revenue) AS revenue, sum(list_day_rate * quantity * billed_days) AS list_revenue
  FROM rental_lines JOIN contracts USING (contract_id) WHERE starts_on BETWEEN ${day} AND ${day} + 180 GROUP BY 1)
SELECT least(floor(revenue / 2500), 20) AS value_band, count(*) AS contract_count, sum(revenue) / sum(list_revenue) AS realization FROM totals GROUP BY 1 ORDER BY 1;

-- name: net_revenue_after_credits
WITH billed AS (SELECT contract_id, sum(revenue) AS revenue FROM rental_lines GROUP BY 1), credited AS (SELECT contract_id, sum(amount) AS amount FROM credit_notes GROUP BY 1)
SELECT c.channel, sum(b.revenue + c.delivery_fee + coalesce(n.amount, 0)) AS net_revenue, sum(n.amount) AS credits
FROM contracts c JOIN billed b ON b.contract_id = c.contract_id LEFT JOIN credited n ON n.contract_id = c.contract_id WHERE c.starts_on BETWEEN ${day} AND ${day} + 90 GROUP BY 1;

-- name: credits_by_remark
SELECT a.price_tier, extract(year FROM n.issued_on) AS year, count(*) AS note_count, sum(n.amount) AS credits
FROM credit_notes n JOIN contracts c USING (contract_id) JOIN accounts a USING (account_id) WHERE n.remark ILIKE ${remark_pattern} AND n.issued_on >= ${year_start} GROUP BY 1, 2;

-- name: lapsed_accounts
SELECT a.trade, count(*) AS account_count, sum(a.credit_limit) AS unused_credit FROM accounts a
WHERE EXISTS (SELECT 1 FROM contracts c WHERE c.account_id = a.account_id AND c.starts_on BETWEEN ${recent_day} - 180 AND ${recent_day} - 1)
  AND NOT EXISTS (SELECT 1 FROM contracts c WHERE c.account_id = a.account_id AND c.starts_on BETWEEN ${recent_day} AND ${recent_day} + 120) GROUP BY 1;

-- name: small_accounts_with_deep_discounts
SELECT price_tier, count(*) AS account_count, sum(list_revenue - revenue) AS discount
FROM (SELECT a.account_id, a.price_tier, sum(l.revenue) AS revenue, sum(l.list_day_rate * l.quantity * l.billed_days) AS list_revenue
  FROM accounts a JOIN contracts c USING (account_id) JOIN rental_lines l USING (contract_id) WHERE c.starts_on BETWEEN ${year_start} AND ${year_start} + 364 GROUP BY 1, 2) spend
WHERE revenue < ${amount} * 5 AND revenue < ${realization} * list_revenue GROUP BY 1;

-- name: spend_deciles
WITH spend AS (SELECT c.account_id, sum(l.revenue) AS revenue, sum(l.ownership_cost) AS cost FROM contracts c JOIN rental_lines l USING (contract_id) WHERE c.starts_on >= ${recent_day} GROUP BY 1)
SELECT decile, sum(revenue) AS revenue, 1 - sum(cost) / nullif(sum(revenue), 0) AS margin
FROM (SELECT revenue, cost, ntile(10) OVER (ORDER BY revenue DESC, account_id) AS decile FROM spend) ranked GROUP BY 1 ORDER BY 1;

-- name: national_account_review
SELECT e.category, sum(l.revenue) AS revenue, sum(l.revenue) / sum(l.quantity * l.billed_days) AS revenue_per_day, sum(l.revenue) / sum(sum(l.revenue)) OVER () AS revenue_share
FROM contracts c JOIN rental_lines l USING (contract_id) JOIN equipment_classes e USING (class_id)
WHERE c.account_id = ${national_account} AND c.starts_on >= ${year_start} GROUP BY 1 ORDER BY 2 DESC;

-- name: latest_rates_of_account
SELECT c.starts_on, c.contract_id, l.line_number, e.class_code, l.day_rate, l.override_reason
FROM contracts c JOIN rental_lines l USING (contract_id) JOIN equipment_classes e USING (class_id)
WHERE c.account_id = ${account} AND c.starts_on <= ${recent_day} ORDER BY c.starts_on DESC, c.contract_id DESC, l.line_number LIMIT 40;

-- name: repeat_rental_rate_changes
WITH history AS (
  SELECT l.day_rate, l.out_on, lag(l.day_rate) OVER (PARTITION BY c.account_id, l.class_id ORDER BY l.out_on, l.contract_id, l.line_number) AS previous_rate
  FROM contracts c JOIN rental_lines l USING (contract_id) JOIN equipment_classes e USING (class_id) WHERE e.category = ${category} AND l.out_on >= ${recent_day})
SELECT date_trunc('quarter', out_on)::date AS quarter, count(*) AS repeat_count, avg(CASE WHEN day_rate > previous_rate THEN 1.0 ELSE 0.0 END) AS increased_share
FROM history WHERE previous_rate > 0 GROUP BY 1 ORDER BY 1;

-- name: attachment_rate_with_main_equipment
SELECT c.channel, count(*) AS contract_count,
  sum(CASE WHEN EXISTS (SELECT 1 FROM rental_lines l JOIN equipment_classes e USING (class_id) WHERE l.contract_id = c.contract_id AND e.category = ${attachment_category}) THEN 1 ELSE 0 END) AS attached_count
FROM contracts c WHERE c.starts_on BETWEEN ${day} AND ${day} + 60
  AND c.contract_id IN (SELECT contract_id FROM rental_lines JOIN equipment_classes USING (class_id) WHERE category = ${category}) GROUP BY 1;

-- name: classes_rented_together
SELECT other.class_id, count(*) AS pair_count, sum(other.revenue) AS revenue
FROM rental_lines main JOIN rental_lines other ON other.contract_id = main.contract_id AND other.class_id <> main.class_id
WHERE main.class_id = ${class} AND main.out_on >= ${year_start} GROUP BY 1 ORDER BY pair_count DESC, other.class_id LIMIT 15;

-- name: fleet_on_rent
SELECT e.category, sum(l.quantity) AS unit_count, sum(l.quantity * e.replacement_cost) AS fleet_value, count(DISTINCT l.asset_number) AS asset_count
FROM rental_lines l JOIN equipment_classes e USING (class_id) WHERE l.out_on <= ${day} AND (l.returned_on IS NULL OR l.returned_on > ${day}) GROUP BY 1;

-- name: assets_that_earn_least
SELECT e.class_code, count(*) AS asset_count, avg(earned.revenue / e.replacement_cost) AS dollar_utilization
FROM (SELECT class_id, asset_number, sum(revenue) AS revenue FROM rental_lines WHERE out_on BETWEEN ${year_start} AND ${year_start} + 364 GROUP BY 1, 2) earned
JOIN equipment_classes e USING (class_id) WHERE e.category = ${category} GROUP BY 1 ORDER BY dollar_utilization, e.class_code LIMIT 20;

-- name: unbilled_overtime
SELECT a.trade, count(*) AS line_count, sum((l.meter_hours::double precision - 8 * l.billed_days) * l.day_rate::double precision / 8) AS overtime_value
FROM rental_lines l JOIN contracts c USING (contract_id) JOIN accounts a USING (account_id)
WHERE l.meter_hours > 8 * l.billed_days AND l.returned_on BETWEEN ${day} AND ${day} + 180 GROUP BY 1;

-- name: realization_by_lead_time
SELECT least(c.starts_on - c.booked_at::date, 14) AS lead_days, extract(isodow FROM c.starts_on) >= 6 AS is_weekend, count(*) AS line_count, avg(l.day_rate / l.list_day_rate) AS realization
FROM contracts c JOIN rental_lines l USING (contract_id) JOIN branches b USING (branch_id) WHERE b.region = ${region} AND c.starts_on >= ${recent_day} GROUP BY 1, 2;

-- name: duration_elasticity
SELECT e.category, regr_slope(ln(l.billed_days::double precision), ln((l.day_rate / l.list_day_rate)::double precision)) AS elasticity, stddev_samp((l.day_rate / l.list_day_rate)::double precision) AS dispersion
FROM rental_lines l JOIN equipment_classes e USING (class_id) WHERE l.day_rate > 0 AND l.out_on BETWEEN ${day} AND ${day} + 120 GROUP BY 1;

-- name: branches_below_regional_rate
WITH branch_rates AS (
  SELECT b.region, b.branch_name, sum(l.revenue) AS revenue, sum(l.list_day_rate * l.quantity * l.billed_days) AS list_revenue
  FROM rental_lines l JOIN contracts c USING (contract_id) JOIN branches b USING (branch_id) WHERE l.out_on BETWEEN ${day} AND ${day} + 90 AND l.billed_days < ${day_count} GROUP BY 1, 2)
SELECT region, branch_name, revenue / list_revenue - sum(revenue) OVER (PARTITION BY region) / sum(list_revenue) OVER (PARTITION BY region) AS realization_gap
FROM branch_rates ORDER BY realization_gap, branch_name LIMIT 20;

-- name: lines_far_below_class_average
SELECT c.channel, count(*) AS line_count, sum(l.revenue) AS revenue
FROM rental_lines l JOIN contracts c USING (contract_id)
JOIN (SELECT class_id, avg(day_rate) AS average_rate FROM rental_lines WHERE out_on BETWEEN ${day} AND ${day} + 90 GROUP BY 1) peers USING (class_id)
WHERE l.out_on BETWEEN ${day} AND ${day} + 90 AND l.day_rate < ${realization} * peers.average_rate GROUP BY 1;

-- name: largest_job_sites
SELECT c.job_site, count(DISTINCT c.contract_id) AS contract_count, sum(l.revenue) AS revenue, max(l.billed_days) AS longest_rental
FROM contracts c JOIN rental_lines l USING (contract_id) WHERE c.job_site ILIKE ${site_pattern} AND c.starts_on >= ${recent_day}
GROUP BY 1 HAVING sum(l.revenue) > ${amount} ORDER BY revenue DESC, c.job_site LIMIT 30;

-- name: weekly_override_trend
SELECT week, override_share, avg(override_share) OVER (ORDER BY week ROWS BETWEEN 3 PRECEDING AND CURRENT ROW) AS moving_average
FROM (SELECT date_trunc('week', l.out_on)::date AS week, count(l.override_reason)::double precision / count(*) AS override_share
  FROM rental_lines l JOIN contracts c USING (contract_id) JOIN accounts a USING (account_id)
  WHERE a.trade = ${trade} AND l.out_on BETWEEN ${year_start} AND ${year_start} + 182 GROUP BY 1) weeks ORDER BY week;

-- name: rentals_away_from_home_region
SELECT home.region AS home_region, renting.region AS renting_region, count(*) AS contract_count, avg(c.delivery_fee) AS average_delivery_fee
FROM contracts c JOIN accounts a USING (account_id) JOIN branches home ON home.branch_id = a.home_branch_id JOIN branches renting ON renting.branch_id = c.branch_id
WHERE home.region <> renting.region AND c.starts_on BETWEEN ${year_start} AND ${year_start} + 364 GROUP BY 1, 2;

-- name: open_rentals_on_old_rates
SELECT e.category, count(*) AS line_count, sum((r.book_day_rate - l.list_day_rate) * l.quantity) AS daily_uplift
FROM rental_lines l JOIN equipment_classes e USING (class_id) JOIN book_rates r ON r.class_id = l.class_id AND ${recent_day} >= r.valid_from AND ${recent_day} < r.valid_until
WHERE l.out_on < ${recent_day} - ${day_count} AND coalesce(l.returned_on, DATE '9999-12-31') > ${recent_day} GROUP BY 1;
