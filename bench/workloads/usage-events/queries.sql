-- name: hourly_load
SELECT extract(dow FROM occurred_at) d, extract(hour FROM occurred_at) h, count(*) n
FROM events
WHERE occurred_at >= ${time} GROUP BY 1, 2;

-- name: monthly_charges
SELECT date_trunc('month', occurred_at) m, kind, sum(charge) c
FROM events WHERE units < ${number} GROUP BY 1, 2;

-- name: daily_latency
SELECT occurred_at::date d, avg(latency) a, max(latency) m, stddev(latency) s
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: family_charges
SELECT family, sum(charge) c, sum(units * base_rate) b
FROM events JOIN services USING (service_code)
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: top_services
SELECT service_code, title, sum(charge) c
FROM events JOIN services USING (service_code)
WHERE occurred_at >= ${time} GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;

-- name: session_minutes
SELECT device, avg(extract(epoch FROM ended_at - started_at) / 60) m
FROM sessions
WHERE started_at >= ${time} GROUP BY 1;

-- name: long_sessions
SELECT country, count(*) n
FROM sessions JOIN sites USING (site_id) WHERE ended_at - started_at > INTERVAL '1 hour' AND started_at >= ${time} GROUP BY 1;

-- name: early_events
SELECT kind, count(*) n
FROM events JOIN sessions USING (session_id)
WHERE occurred_at < started_at + INTERVAL '3 minutes' AND started_at >= ${time} GROUP BY 1;

-- name: failure_rate
SELECT city, count(*) FILTER (WHERE is_failed) * 1.0 / count(*) r, sum(charge) FILTER (WHERE kind = 'pay') p
FROM events JOIN sessions USING (session_id) JOIN sites USING (site_id)
WHERE started_at >= ${time} GROUP BY 1;

-- name: net_charges
SELECT plan_name, is_business, sum(charge - coalesce(rebate, 0)) c, count(rebate) r
FROM events JOIN sessions USING (session_id) JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1, 2;

-- name: unit_rate_range
SELECT kind, min(charge / units) a, max(charge / units) b
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: guarded_ratio
SELECT kind, avg(CASE WHEN charge > 1 THEN coalesce(rebate, 0) / charge ELSE 0 END) r
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: rate_deviation
SELECT family, avg(abs(charge / units - base_rate)) d
FROM events JOIN services USING (service_code)
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: charge_histogram
SELECT floor(charge / 10) * 10 b, count(*) n
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: latency_histogram
SELECT least(floor(latency / 50), 20) b, count(*) n
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: charges_before_tax
SELECT kind, sum(charge / 1.19) c, sum(round(charge * 0.19, 2)) t
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: latency_correlation
SELECT kind, corr(latency, units) c, var_samp(charge) v
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: root_charge
SELECT kind, avg(sqrt(charge)) r, sum(power(charge - 100, 2)) s
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: weekly_active
SELECT date_trunc('week', started_at) w, count(DISTINCT account_id) n
FROM sessions
WHERE started_at >= ${time} GROUP BY 1;

-- name: sessions_by_kind
SELECT kind, count(DISTINCT session_id) s, count(DISTINCT service_code) c
FROM events
WHERE occurred_at >= ${time} GROUP BY 1;

-- name: funnel
SELECT device, count(*) n, sum(a) a, count(*) FILTER (WHERE b) b FROM (SELECT session_id, device, max(CASE WHEN kind = 'start' THEN 1 ELSE 0 END) a, bool_or(kind = 'pay') b
FROM events JOIN sessions USING (session_id)
WHERE started_at >= ${time} GROUP BY 1, 2) x GROUP BY 1;

-- name: transitions
SELECT kind, k, count(*) n FROM (SELECT kind, lead(kind) OVER (PARTITION BY session_id ORDER BY event_number) k
FROM events
WHERE occurred_at >= ${time}) x GROUP BY 1, 2;

-- name: session_gaps
SELECT device, avg(extract(epoch FROM g)) s FROM (SELECT device, started_at - lag(started_at) OVER (PARTITION BY account_id ORDER BY started_at, session_id) g
FROM sessions
WHERE started_at >= ${time}) x GROUP BY 1;

-- name: running_charge
SELECT count(*) n FROM (SELECT sum(charge) OVER (PARTITION BY account_id ORDER BY occurred_at, session_id, event_number) r
FROM events JOIN sessions USING (session_id)
WHERE started_at >= ${time}) x WHERE r > 3000;

-- name: session_share
SELECT kind, avg(s) s FROM (SELECT kind, charge / sum(charge) OVER (PARTITION BY session_id) s
FROM events
WHERE occurred_at >= ${time}) x GROUP BY 1;

-- name: moving_latency
SELECT count(*) n FROM (SELECT latency, avg(latency) OVER (PARTITION BY session_id ORDER BY event_number ROWS 2 PRECEDING) a
FROM events
WHERE occurred_at >= ${time}) x WHERE latency > 1.712345 * a;

-- name: favorite_family
SELECT family, count(*) n FROM (SELECT family, row_number() OVER (PARTITION BY account_id ORDER BY sum(charge) DESC, family) r
FROM events JOIN sessions USING (session_id) JOIN services USING (service_code)
WHERE started_at >= ${time} GROUP BY account_id, family) x WHERE r = 1 GROUP BY 1;

-- name: spend_deciles
SELECT d, sum(c) c FROM (SELECT c, ntile(10) OVER (ORDER BY c) d FROM (SELECT account_id, sum(charge) c
FROM events JOIN sessions USING (session_id)
WHERE started_at >= ${time} GROUP BY 1) a) x GROUP BY 1;

-- name: top_accounts
SELECT account_id, email, plan_name, sum(charge) c
FROM events JOIN sessions USING (session_id) JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 50;

-- name: mail_domains
SELECT split_part(email, '@', 2) d, count(*) n
FROM sessions JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1;

-- name: postcode_areas
SELECT left(postcode, 2) p, sum(charge) c
FROM events JOIN sessions USING (session_id) JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1;

-- name: age_bands
SELECT floor((started_at::date - birth_date) / 3652.5) b, avg(rating) r
FROM sessions JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1;

-- name: cohorts
SELECT date_trunc('quarter', created_at) c, date_trunc('month', started_at) m, count(DISTINCT account_id) n
FROM sessions JOIN accounts USING (account_id)
WHERE started_at >= ${time} GROUP BY 1, 2;

-- name: month_retention
WITH m AS (SELECT DISTINCT account_id, date_trunc('month', started_at) m
FROM sessions
WHERE started_at >= ${time}) SELECT a.m, count(*) n, count(b.account_id) r FROM m a LEFT JOIN m b ON a.account_id = b.account_id AND b.m = a.m + INTERVAL '1 month' GROUP BY 1;

-- name: quick_returns
SELECT device, count(*) n
FROM sessions s
WHERE started_at >= ${time} AND EXISTS (SELECT 1 FROM sessions t WHERE t.account_id = s.account_id AND t.started_at > s.started_at AND t.started_at < s.started_at + INTERVAL '7 days') GROUP BY 1;

-- name: session_counts
SELECT least(n, 50) k, count(*) a FROM (SELECT a.account_id, count(session_id) n FROM accounts a LEFT JOIN sessions s ON s.account_id = a.account_id AND started_at >= ${time} GROUP BY 1) x GROUP BY 1;

-- name: unpaid_sessions
SELECT device, count(*) n
FROM sessions s
WHERE started_at >= ${time} AND rating = 1 AND NOT EXISTS (SELECT 1
FROM events e WHERE e.session_id = s.session_id AND kind = 'pay') GROUP BY 1;

-- name: rollup_charges
SELECT country, device, kind, sum(charge) c, avg(units) u
FROM events JOIN sessions USING (session_id) JOIN sites USING (site_id)
WHERE started_at >= ${time} GROUP BY CUBE (country, device, kind);

-- name: above_service_mean
SELECT kind, count(*) n
FROM events e JOIN (SELECT service_code, avg(latency) a FROM events
WHERE occurred_at >= ${time} GROUP BY 1) s USING (service_code) WHERE latency > 1.9 * a AND occurred_at >= ${time} GROUP BY 1;

-- name: slowest_events
SELECT session_id, event_number, kind, latency
FROM events
WHERE occurred_at >= ${time} AND NOT is_failed ORDER BY latency DESC, 1, 2 LIMIT 100;

-- name: both_devices
SELECT count(*) n FROM (SELECT account_id
FROM sessions WHERE device = 'phone' AND started_at >= ${time} INTERSECT SELECT account_id FROM sessions WHERE device = 'tablet') x;

-- name: account_profile
SELECT d, count(*) n, avg(s) s FROM (SELECT account_id, count(DISTINCT device) d, count(DISTINCT site_id) s
FROM sessions
WHERE started_at >= ${time} GROUP BY 1) x GROUP BY 1;

-- name: busiest_site_days
SELECT site_id, started_at::date d, sum(charge) c
FROM events JOIN sessions USING (session_id)
WHERE started_at >= ${time} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;
