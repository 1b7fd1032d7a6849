-- name: monthly_net_revenue
SELECT date_trunc('month', invoiced_on)::date AS invoice_month, sum(list_amount) AS list_revenue, sum(net_amount) AS net_revenue, 1 - sum(net_amount) / sum(list_amount) AS discount_rate
FROM charges WHERE invoiced_on >= ${year_start} GROUP BY 1 ORDER BY 1;

-- name: price_waterfall
SELECT t.charge_group, count(*) AS charge_count, sum(c.list_amount) AS list_revenue,
  sum(c.list_amount - c.net_amount) FILTER (WHERE c.override_reason IS NULL) AS contract_discounts,
  sum(c.list_amount - c.net_amount) FILTER (WHERE c.override_reason IS NOT NULL) AS override_discounts, sum(c.net_amount) AS net_revenue
FROM charges c JOIN charge_types t USING (charge_code)
WHERE c.invoiced_on >= ${year_start} AND c.invoiced_on < ${year_start} + 365 GROUP BY 1 ORDER BY net_revenue DESC;

-- name: yield_by_service_and_zone
SELECT v.service_name, s.rate_zone, count(*) AS shipment_count, avg(c.net_amount) AS freight_per_shipment, sum(c.net_amount) / sum(s.actual_kg) AS freight_per_kg
FROM shipments s JOIN charges c USING (shipment_id) JOIN services v USING (service_id)
WHERE c.charge_code = 'FRT' AND s.picked_up_at >= ${day} AND s.picked_up_at < ${day} + 91 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: discount_by_industry_and_contract
SELECT coalesce(p.industry, 'unclassified') AS industry, p.contract_type, sum(c.net_amount) AS net_revenue, 100 * (1 - sum(c.net_amount) / sum(c.list_amount)) AS discount_percent
FROM shippers p JOIN shipments s USING (shipper_id) JOIN charges c USING (shipment_id)
WHERE c.invoiced_on BETWEEN ${year_start} AND ${year_start} + 364 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: top_shippers
SELECT p.shipper_id, p.company_name, sum(c.net_amount) AS net_revenue, count(DISTINCT s.shipment_id) AS shipment_count
FROM shippers p JOIN shipments s ON s.shipper_id = p.shipper_id JOIN charges c ON c.shipment_id = s.shipment_id
WHERE s.picked_up_at >= ${recent_day} GROUP BY 1, 2 ORDER BY net_revenue DESC, 1 LIMIT 50;

-- name: margin_by_weight_band
WITH billed AS (
  SELECT s.shipment_id, s.actual_kg, s.allocated_cost, sum(c.net_amount) AS revenue
  FROM shipments s JOIN charges c ON c.shipment_id = s.shipment_id
  WHERE s.picked_up_at >= ${month} AND s.picked_up_at < ${month} + INTERVAL '3 months' GROUP BY 1, 2, 3)
SELECT CASE WHEN actual_kg <= 1 THEN '1: to 1 kg' WHEN actual_kg <= 5 THEN '2: to 5 kg' WHEN actual_kg <= ${weight} THEN '3: medium' ELSE '4: heavy' END AS weight_band,
  count(*) AS shipment_count, sum(revenue) AS revenue, 1 - sum(allocated_cost) / sum(revenue) AS margin, avg(CASE WHEN revenue < allocated_cost THEN 1.0 ELSE 0 END) AS loss_share
FROM billed GROUP BY 1 ORDER BY 1;

-- name: lowest_margin_lanes
SELECT o.depot_code AS origin, d.depot_code AS destination, count(*) AS shipment_count, sum(c.net_amount) AS freight, sum(c.net_amount - s.allocated_cost) AS contribution
FROM shipments s JOIN charges c ON c.shipment_id = s.shipment_id AND c.charge_code = 'FRT'
JOIN depots o ON o.depot_id = s.origin_depot_id JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE o.country = ${country} AND s.picked_up_at >= ${year_start} GROUP BY 1, 2 HAVING count(*) >= 3 ORDER BY contribution, 1, 2 LIMIT 40;

-- name: freight_price_corridor
SELECT s.rate_zone, count(*) AS shipment_count, percentile_cont(0.1) WITHIN GROUP (ORDER BY c.net_amount::double precision) AS floor_price,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY c.net_amount::double precision) AS median_price, percentile_cont(0.9) WITHIN GROUP (ORDER BY c.net_amount::double precision) AS stretch_price
FROM shipments s JOIN charges c USING (shipment_id)
WHERE c.charge_code = 'FRT' AND s.service_id = ${service} AND s.picked_up_at >= ${recent_day} GROUP BY 1 ORDER BY 1;

-- name: active_shippers_by_month
SELECT date_trunc('month', picked_up_at)::date AS pickup_month, count(DISTINCT shipper_id) AS active_shippers, count(*) AS shipment_count, count(*) FILTER (WHERE shipper_id IS NULL) AS counter_shipments
FROM shipments WHERE picked_up_at >= ${year_start} AND picked_up_at < ${year_start} + 365 GROUP BY 1 ORDER BY 1;

-- name: volumetric_weight_gap
SELECT p.industry, count(*) AS shipment_count, count(s.volumetric_kg) AS measured_count, sum(greatest(s.volumetric_kg - s.actual_kg, 0)) AS unbilled_kg,
  avg(s.volumetric_kg / s.actual_kg) AS mean_volume_ratio
FROM shipments s JOIN shippers p USING (shipper_id) WHERE s.actual_kg < ${weight} GROUP BY 1 ORDER BY unbilled_kg DESC;

-- name: fuel_recovery_by_week
SELECT f.week_start, f.diesel_price, sum(CASE WHEN c.charge_code = 'FUEL' THEN c.net_amount ELSE 0 END) / nullif(sum(CASE WHEN c.charge_code = 'FRT' THEN c.net_amount ELSE 0 END), 0) AS fuel_rate
FROM charges c JOIN shipments s USING (shipment_id) JOIN fuel_prices f ON f.week_start = date_trunc('week', s.picked_up_at)::date
WHERE c.charge_code IN ('FRT', 'FUEL') AND s.picked_up_at >= ${year_start} AND s.picked_up_at < ${year_start} + 182 GROUP BY 1, 2 ORDER BY 1;

-- name: proposed_rate_impact
SELECT v.service_family, coalesce(p.contract_type, 'counter') AS contract_type, sum(c.net_amount) AS current_freight,
  sum(greatest(v.minimum_charge, (r.base_rate + r.rate_per_kg * ceil(greatest(s.actual_kg, s.volumetric_kg))) * (1 - coalesce(p.contract_discount, 0)))) AS proposed_freight
FROM shipments s JOIN charges c ON c.shipment_id = s.shipment_id JOIN services v ON v.service_id = s.service_id
JOIN proposed_rates r ON r.service_id = s.service_id AND r.rate_zone = s.rate_zone LEFT JOIN shippers p ON p.shipper_id = s.shipper_id
WHERE c.charge_code = 'FRT' AND s.picked_up_at >= ${year_start} AND s.picked_up_at < ${year_start} + 365 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: surcharge_increase_scenario
SELECT t.description, sum(c.net_amount) AS net_revenue, sum(round(c.net_amount * (1 + ${increase}), 2) - c.net_amount) AS added_revenue
FROM charges c JOIN charge_types t USING (charge_code) WHERE t.description LIKE '%surcharge' GROUP BY 1 ORDER BY 3 DESC;

-- name: reps_over_authority
SELECT r.sales_team, r.rep_name, count(*) AS charge_count, sum(c.list_amount * (1 - r.discount_authority) - c.net_amount) AS excess_discount
FROM charges c JOIN shipments s USING (shipment_id) JOIN shippers p USING (shipper_id) JOIN sales_reps r USING (rep_id)
WHERE c.invoiced_on BETWEEN ${day} AND ${day} + 90 AND c.net_amount < c.list_amount * (1 - r.discount_authority) GROUP BY 1, 2 ORDER BY excess_discount DESC, 2 LIMIT 25;

-- name: waivers_by_quarter
SELECT extract(year FROM invoiced_on)::integer AS invoice_year, extract(quarter FROM invoiced_on)::integer AS invoice_quarter, override_reason, count(*) AS charge_count, sum(list_amount) AS waived_amount
FROM charges WHERE override_reason LIKE '%waiver%' AND charge_code <> 'FUEL' AND invoiced_on >= ${year_start} GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- name: commitment_shortfall
WITH spend AS (
  SELECT s.shipper_id, sum(c.net_amount) AS annual_spend FROM shipments s JOIN charges c USING (shipment_id)
  WHERE c.invoiced_on > ${recent_day} - 365 AND c.invoiced_on <= ${recent_day} GROUP BY 1)
SELECT p.shipper_id, p.company_name, p.renewal_on, p.committed_annual_spend - coalesce(x.annual_spend, 0) AS shortfall
FROM shippers p LEFT JOIN spend x ON x.shipper_id = p.shipper_id
WHERE p.renewal_on BETWEEN ${renewal_day} AND ${renewal_day} + 60 AND coalesce(x.annual_spend, 0) < 0.8 * p.committed_annual_spend ORDER BY shortfall DESC, 1 LIMIT 200;

-- name: revenue_deciles
WITH totals AS (
  SELECT s.shipper_id, sum(c.net_amount) AS net_revenue, sum(c.list_amount) AS list_revenue FROM shipments s JOIN charges c USING (shipment_id)
  WHERE s.shipper_id IS NOT NULL AND s.picked_up_at >= ${year_start} GROUP BY 1)
SELECT decile, count(*) AS shipper_count, sum(net_revenue) AS net_revenue, 1 - sum(net_revenue) / sum(list_revenue) AS discount_rate
FROM (SELECT *, ntile(10) OVER (ORDER BY net_revenue DESC, shipper_id) AS decile FROM totals) t GROUP BY 1 ORDER BY 1;

-- name: yield_year_over_year
WITH monthly AS (
  SELECT date_trunc('month', s.picked_up_at)::date AS pickup_month, sum(c.net_amount) / count(DISTINCT s.shipment_id) AS revenue_per_shipment
  FROM shipments s JOIN charges c ON c.shipment_id = s.shipment_id JOIN services v USING (service_id) JOIN depots d ON d.depot_id = s.origin_depot_id
  WHERE v.service_family = ${family} AND d.country = ${country} GROUP BY 1)
SELECT pickup_month, revenue_per_shipment, revenue_per_shipment / lag(revenue_per_shipment, 12) OVER (ORDER BY pickup_month) AS annual_index FROM monthly ORDER BY 1;

-- name: daily_volume_moving_average
SELECT picked_up_at::date AS pickup_date, count(*) AS shipment_count, avg(count(*)) OVER (ORDER BY picked_up_at::date ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS weekly_average
FROM shipments WHERE is_residential AND picked_up_at >= ${recent_day} GROUP BY picked_up_at::date ORDER BY 1;

-- name: top_shippers_per_industry
SELECT industry, company_name, accessorial_revenue, revenue_rank FROM (
  SELECT p.industry, p.company_name, sum(c.net_amount) AS accessorial_revenue, row_number() OVER (PARTITION BY p.industry ORDER BY sum(c.net_amount) DESC, p.company_name) AS revenue_rank
  FROM shippers p JOIN shipments s USING (shipper_id) JOIN charges c USING (shipment_id)
  WHERE c.charge_code = ${accessorial} AND p.industry IS NOT NULL AND c.invoiced_on >= ${year_start} GROUP BY 1, 2) t
WHERE revenue_rank <= 5 ORDER BY 1, 4;

-- name: churn_by_discount
SELECT p.contract_type, floor(p.contract_discount * 10)::integer AS discount_band, count(*) AS lost_shippers FROM shippers p
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.shipper_id = p.shipper_id AND s.picked_up_at >= ${recent_day} - 90 AND s.picked_up_at < ${recent_day})
  AND NOT EXISTS (SELECT 1 FROM shipments s WHERE s.shipper_id = p.shipper_id AND s.picked_up_at >= ${recent_day} AND s.picked_up_at < ${recent_day} + 90)
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: unbilled_heavy_handling
SELECT d.country, d.area_type, count(*) AS shipment_count, sum(s.actual_kg) AS total_kg
FROM shipments s JOIN depots d ON d.depot_id = s.origin_depot_id
WHERE s.actual_kg > ${weight} AND NOT EXISTS (SELECT 1 FROM charges c WHERE c.shipment_id = s.shipment_id AND c.charge_code IN ('AHS', 'OVS')) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: accessorial_attach_rate
SELECT s.booking_channel, s.is_residential, count(*) AS shipment_count, 100.0 * count(a.shipment_id) / count(*) AS attach_percent
FROM shipments s LEFT JOIN (SELECT DISTINCT shipment_id FROM charges WHERE charge_code = ${accessorial}) a ON a.shipment_id = s.shipment_id
WHERE s.picked_up_at >= ${day} AND s.picked_up_at < ${day} + 120 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: late_delivery_exposure
SELECT v.service_name, count(*) AS late_shipments, sum(c.net_amount) AS refundable_freight, avg(extract(epoch FROM s.delivered_at - s.picked_up_at) / 3600) AS mean_transit_hours
FROM shipments s JOIN services v USING (service_id) JOIN charges c USING (shipment_id)
WHERE c.charge_code = 'FRT' AND s.delivered_at::date - s.picked_up_at::date > v.promised_days AND s.picked_up_at >= ${recent_day} GROUP BY 1 ORDER BY 3 DESC;

-- name: dispute_comment_search
SELECT v.service_family, count(*) AS dispute_count, sum(d.claimed_amount) AS claimed, sum(d.credited_amount) AS credited, avg(d.closed_on - d.raised_on) AS mean_days_to_close
FROM disputes d JOIN shipments s USING (shipment_id) JOIN services v USING (service_id)
WHERE d.customer_comment ILIKE ${comment_pattern} AND d.raised_on >= ${year_start} GROUP BY 1 ORDER BY 1;

-- name: frequent_disputers
SELECT s.shipper_id, count(*) AS shipment_count, count(d.dispute_id) AS dispute_count, coalesce(sum(d.credited_amount), 0) AS credited
FROM shipments s LEFT JOIN disputes d USING (shipment_id) WHERE s.shipper_id IS NOT NULL
GROUP BY 1 HAVING count(*) >= ${shipment_count} AND count(d.dispute_id) > 0.06 * count(*) ORDER BY credited DESC, 1 LIMIT 100;

-- name: shipper_statement
SELECT date_trunc('quarter', c.invoiced_on)::date AS invoice_quarter, t.description, count(*) AS charge_count, sum(c.list_amount) AS list_revenue, sum(c.net_amount) AS net_revenue
FROM shipments s JOIN charges c USING (shipment_id) JOIN charge_types t USING (charge_code) WHERE s.shipper_id = ${shipper} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: company_search
SELECT p.company_name, p.contract_discount, count(*) AS shipment_count, max(s.picked_up_at) AS last_pickup, avg(s.actual_kg) AS mean_kg
FROM shippers p JOIN shipments s USING (shipper_id) WHERE lower(p.company_name) LIKE ${company_pattern} GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 30;

-- name: postcode_cost_to_serve
SELECT destination_postcode, count(*) AS shipment_count, avg(allocated_cost) AS mean_cost, stddev_samp(allocated_cost) AS cost_deviation, avg(is_residential::integer) AS residential_share
FROM shipments WHERE destination_postcode LIKE ${postcode_pattern} AND picked_up_at >= ${year_start} GROUP BY 1 ORDER BY 1;

-- name: returns_on_other_services
SELECT v.service_name, count(DISTINCT s.shipper_id) AS shipper_count, sum(c.net_amount) AS net_revenue
FROM shipments s JOIN services v USING (service_id) JOIN charges c USING (shipment_id)
WHERE s.customer_reference LIKE 'RMA-%' AND v.service_name NOT LIKE '%Returns' AND s.picked_up_at >= ${recent_day} GROUP BY 1 ORDER BY 1;

-- name: country_family_rollup
SELECT d.country, v.service_family, sum(c.net_amount) AS net_revenue, sum(c.net_amount) FILTER (WHERE c.charge_code NOT IN ('FRT', 'FUEL')) / sum(c.net_amount) AS accessorial_share
FROM charges c JOIN shipments s USING (shipment_id) JOIN services v USING (service_id) JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE c.invoiced_on >= ${day} AND c.invoiced_on < ${day} + INTERVAL '6 months' GROUP BY ROLLUP (d.country, v.service_family) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: service_mix_by_channel
SELECT s.booking_channel, v.service_name, count(*) AS shipment_count, 100.0 * count(*) / sum(count(*)) OVER (PARTITION BY s.booking_channel) AS mix_percent
FROM shipments s JOIN services v USING (service_id) WHERE s.picked_up_at::date BETWEEN ${day} AND ${day} + 27 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: billable_weight_histogram
SELECT least(ceil(greatest(actual_kg, coalesce(volumetric_kg, 0))), 70)::integer AS billable_kg, count(*) AS shipment_count, avg(allocated_cost) AS mean_cost
FROM shipments WHERE shipper_id IN (SELECT shipper_id FROM shippers WHERE industry = ${industry}) AND picked_up_at >= ${year_start} GROUP BY 1 ORDER BY 1;

-- name: cost_curve
SELECT service_id, rate_zone, regr_intercept(allocated_cost, actual_kg) AS fixed_cost, regr_slope(allocated_cost, actual_kg) AS cost_per_kg, corr(allocated_cost, actual_kg) AS correlation
FROM shipments WHERE actual_kg <= ${weight} AND delivered_at IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- name: shippers_below_peer_price
WITH realized AS (
  SELECT p.shipper_id, p.industry, count(*) AS shipment_count, sum(c.net_amount) AS net_revenue, sum(c.list_amount) AS list_revenue
  FROM shippers p JOIN shipments s ON s.shipper_id = p.shipper_id JOIN charges c USING (shipment_id)
  WHERE c.charge_code = 'FRT' AND c.invoiced_on >= ${recent_day} GROUP BY 1, 2),
peers AS (SELECT industry, sum(net_revenue) / sum(list_revenue) AS realization FROM realized GROUP BY 1)
SELECT r.shipper_id, r.industry, r.net_revenue, r.list_revenue * p.realization - r.net_revenue AS opportunity
FROM realized r JOIN peers p USING (industry) WHERE r.shipment_count >= ${shipment_count} AND r.net_revenue < 0.9 * p.realization * r.list_revenue ORDER BY opportunity DESC, 1 LIMIT 100;

-- name: days_between_shipments
SELECT contract_type, count(gap_days) AS gap_count, avg(gap_days) AS mean_gap_days, max(gap_days) AS longest_gap_days FROM (
  SELECT p.contract_type, s.picked_up_at::date - lag(s.picked_up_at::date) OVER (PARTITION BY s.shipper_id ORDER BY s.picked_up_at, s.shipment_id) AS gap_days
  FROM shipments s JOIN shippers p ON p.shipper_id = s.shipper_id WHERE p.industry = ${industry} AND s.picked_up_at >= ${year_start}) t GROUP BY 1 ORDER BY 1;

-- name: largest_spot_discounts
SELECT c.shipment_id, c.charge_number, s.picked_up_at, s.customer_reference, s.actual_kg, c.list_amount, c.net_amount
FROM charges c JOIN shipments s ON s.shipment_id = c.shipment_id
WHERE c.override_reason IN ('spot quote', 'competitor match') AND c.invoiced_on BETWEEN ${day} AND ${day} + 30 ORDER BY c.list_amount - c.net_amount DESC, 1, 2 LIMIT 100;

-- name: expensive_shipments
SELECT charge_count, count(*) AS shipment_count, avg(total_amount) AS mean_amount, max(total_amount) AS largest_amount
FROM (SELECT shipment_id, count(*) AS charge_count, sum(net_amount) AS total_amount FROM charges GROUP BY 1 HAVING sum(net_amount) > ${amount}) t GROUP BY 1 ORDER BY 1;

-- name: cost_outliers
SELECT d.area_type, count(*) AS shipment_count, sum(s.allocated_cost) AS total_cost
FROM shipments s JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE s.picked_up_at >= ${recent_day} AND s.allocated_cost > 2 * (SELECT avg(x.allocated_cost) FROM shipments x WHERE x.service_id = s.service_id AND x.picked_up_at >= ${recent_day})
GROUP BY 1 ORDER BY 1;

-- name: volume_response
WITH volumes AS (
  SELECT shipper_id, count(*) FILTER (WHERE picked_up_at < ${recent_day}) AS count_before, count(*) FILTER (WHERE picked_up_at >= ${recent_day}) AS count_after
  FROM shipments WHERE picked_up_at >= ${recent_day} - 84 AND picked_up_at < ${recent_day} + 84 GROUP BY 1)
SELECT extract(year FROM p.opened_on)::integer AS cohort_year, count(*) AS shipper_count, sum(count_after)::double precision / sum(count_before) AS volume_index,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY count_after::double precision / count_before) AS median_index
FROM volumes JOIN shippers p USING (shipper_id) WHERE count_before >= 3 GROUP BY 1 ORDER BY 1;

-- name: lapsed_express_shippers
SELECT count(*) AS shipper_count FROM (
  SELECT shipper_id FROM shipments JOIN services USING (service_id) WHERE service_family = 'express' AND picked_up_at >= ${recent_day} - 180 AND picked_up_at < ${recent_day}
  EXCEPT
  SELECT shipper_id FROM shipments JOIN services USING (service_id) WHERE service_family = 'express' AND picked_up_at >= ${recent_day}) t;

-- name: accessorial_pairs
SELECT a.charge_code AS first_code, b.charge_code AS second_code, count(*) AS pair_count, avg(a.net_amount + b.net_amount) AS mean_bundle_price
FROM charges a JOIN charges b ON b.shipment_id = a.shipment_id AND a.charge_code < b.charge_code
WHERE a.charge_code NOT IN ('FRT', 'FUEL') AND b.charge_code NOT IN ('FRT', 'FUEL') AND a.invoiced_on BETWEEN ${day} AND ${day} + 90 GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 15;

-- name: revenue_after_credits
SELECT date_trunc('month', posted_on)::date AS posting_month, sum(amount) AS net_revenue, sum(sum(amount)) OVER (ORDER BY date_trunc('month', posted_on)::date) AS cumulative_revenue
FROM (SELECT invoiced_on AS posted_on, net_amount AS amount FROM charges UNION ALL SELECT closed_on, -credited_amount FROM disputes WHERE credited_amount > 0) t
WHERE posted_on >= ${year_start} AND posted_on < ${year_start} + 365 GROUP BY date_trunc('month', posted_on)::date ORDER BY 1;

-- name: invoice_size_by_team
WITH invoices AS (
  SELECT s.shipper_id, c.invoiced_on, sum(c.net_amount) AS invoice_amount FROM shipments s JOIN charges c USING (shipment_id)
  WHERE c.invoiced_on BETWEEN ${day} AND ${day} + 55 GROUP BY 1, 2)
SELECT coalesce(r.sales_team, 'Unmanaged') AS sales_team, count(*) AS invoice_count, avg(invoice_amount) AS mean_invoice, percentile_disc(0.5) WITHIN GROUP (ORDER BY invoice_amount) AS median_invoice,
  count(*) FILTER (WHERE invoice_amount < 15) AS small_invoice_count
FROM invoices JOIN shippers p USING (shipper_id) LEFT JOIN sales_reps r USING (rep_id) GROUP BY 1 ORDER BY 1;
