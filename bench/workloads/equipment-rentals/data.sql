-- name: branches
SELECT i::integer, 'Branch ' || lpad(i::text, 3, '0'), 'District ' || lpad((1 + i % 36)::text, 2, '0'), ['Northeast', 'Southeast', 'Gulf', 'Midwest', 'Mountain', 'Pacific'][1 + i % 6],
  DATE '2023-01-01' - (hash(i) % 7000)::integer
FROM range(1, 361) t(i) WHERE ${batch} = 0;

-- name: equipment_classes
SELECT i::integer, lpad((100 + i % 14 * 50)::text, 3, '0') || '-' || lpad(i::text, 4, '0'),
  ['aerial lifts', 'earthmoving', 'forklifts', 'compaction', 'generators', 'pumps', 'air compressors', 'concrete', 'lighting', 'trench safety', 'climate control', 'hand tools', 'scaffolding', 'trucks'][1 + i % 14],
  ['diesel', 'diesel', 'electric', 'gasoline', NULL][1 + (hash(i) % 5)::integer], (190 * (18 + pow(((hash(i::bigint * 64 + 50) % 1000003 + 0.5)::double / 1000003), 3) * 1400) * (1 + 0.021 * 0))::numeric(12,2)
FROM range(1, 2401) t(i) WHERE ${batch} = 0;

-- name: book_rates
SELECT i::integer, (DATE '2023-07-01' + to_months(6 * period::integer))::date, (DATE '2023-07-01' + to_months(6 * period::integer + 6))::date,
  ((18 + pow(((hash(i::bigint * 64 + 50) % 1000003 + 0.5)::double / 1000003), 3) * 1400) * (1 + 0.021 * period))::numeric(9,2), (0.68 * (18 + pow(((hash(i::bigint * 64 + 50) % 1000003 + 0.5)::double / 1000003), 3) * 1400) * (1 + 0.021 * period))::numeric(9,2)
FROM range(1, 2401) a(i), range(7) b(period) WHERE ${batch} = 0;

-- name: accounts
SELECT i, ['Summit', 'Ironwood', 'Bluewater', 'Keystone', 'Redrock', 'Pioneer', 'Granite', 'Lakeside', 'Cardinal'][1 + i % 9] || ' ' ||
    ['Builders', 'Paving', 'Electric', 'Roofing', 'Utilities', 'Events', 'Industrial'][1 + (hash(i) % 7)::integer] || ' ' || i,
  CASE WHEN ((hash(i::bigint * 64 + 42) % 1000003 + 0.5)::double / 1000003) > 0.06 THEN ['general contractor', 'civil', 'electrical', 'mechanical', 'industrial plant', 'landscaping', 'municipal', 'events', 'homeowner'][1 + floor(pow(((hash(i::bigint * 64 + 43) % 1000003 + 0.5)::double / 1000003), 1.6) * 9)::integer] END,
  ['book', 'preferred', 'negotiated', 'national'][CASE WHEN i <= 8 THEN 4 ELSE 1 + floor(pow(((hash(i::bigint * 64 + 40) % 1000003 + 0.5)::double / 1000003), 2.2) * 3)::integer END], 1 + floor(pow(((hash(i::bigint * 64 + 41) % 1000003 + 0.5)::double / 1000003), 1.5) * 360)::integer,
  CASE WHEN i <= 8 THEN 50000000 WHEN ((hash(i::bigint * 64 + 44) % 1000003 + 0.5)::double / 1000003) > 0.25 THEN 1000 * ceil(4 / pow(((hash(i::bigint * 64 + 45) % 1000003 + 0.5)::double / 1000003), 0.6)) END::numeric(12,2), DATE '2023-06-30' - floor(pow(((hash(i::bigint * 64 + 46) % 1000003 + 0.5)::double / 1000003), 2) * 6000)::integer
FROM range(1, greatest(${lines}::bigint // 200, 400) + 1) t(i) WHERE ${batch} = 0;

-- name: contracts
WITH sizes AS (SELECT ${lines}::bigint * 10 // 36 AS contract_count, greatest(${lines}::bigint // 200, 400) AS account_count),
draws AS (
  SELECT i,
    CASE WHEN ((hash(i::bigint * 64 + 1) % 1000003 + 0.5)::double / 1000003) < 0.14 THEN 1 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2) * 8)::bigint ELSE 9 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2.4) * (account_count - 8))::bigint END AS account_id,
    DATE '2023-07-01' + floor(pow(i / contract_count, 0.92) * 1096)::integer AS starts_on
  FROM range(${lines}::bigint * 10 // 36 * ${batch} // ${batches}, ${lines}::bigint * 10 // 36 * (${batch} + 1) // ${batches}) t(i), sizes),
deliveries AS (SELECT *, CASE WHEN ((hash(i::bigint * 64 + 3) % 1000003 + 0.5)::double / 1000003) < 0.64 THEN round(2 - 19 * ln(((hash(i::bigint * 64 + 4) % 1000003 + 0.5)::double / 1000003)), 1) END AS delivery_miles FROM draws)
SELECT 200000000 + i, account_id, CASE WHEN account_id <= 8 OR ((hash(i::bigint * 64 + 5) % 1000003 + 0.5)::double / 1000003) < 0.2 THEN 1 + floor(((hash(i::bigint * 64 + 6) % 1000003 + 0.5)::double / 1000003) * 360)::integer ELSE 1 + floor(pow(((hash(account_id::bigint * 64 + 41) % 1000003 + 0.5)::double / 1000003), 1.5) * 360)::integer END,
  starts_on, starts_on::timestamp - to_seconds(floor(-320000 * ln(((hash(i::bigint * 64 + 7) % 1000003 + 0.5)::double / 1000003)))::bigint),
  ['phone', 'sales rep', 'counter', 'web', 'app', 'procurement portal'][1 + floor(pow(((hash(i::bigint * 64 + 8) % 1000003 + 0.5)::double / 1000003), 1.5) * 6)::integer],
  CASE WHEN delivery_miles IS NOT NULL THEN ['Warehouse', 'Highway', 'Hospital', 'Data center', 'School', 'Refinery', 'Apartments', 'Bridge', 'Solar farm'][1 + floor(pow(((hash(i::bigint * 64 + 9) % 1000003 + 0.5)::double / 1000003), 1.4) * 9)::integer] || ' lot ' || hash(account_id * 4096 + i % 7) % 90000 END,
  account_id > 8 AND ((hash(i::bigint * 64 + 10) % 1000003 + 0.5)::double / 1000003) < 0.58, delivery_miles, (CASE WHEN delivery_miles IS NULL OR ((hash(i::bigint * 64 + 11) % 1000003 + 0.5)::double / 1000003) < 0.11 THEN 0 ELSE 85 + 3.5 * ceil(delivery_miles) END)::numeric(8,2)
FROM deliveries;

-- name: rental_lines
WITH sizes AS (SELECT ${lines}::bigint * 10 // 36 AS contract_count, greatest(${lines}::bigint // 200, 400) AS account_count),
draws AS (
  SELECT i,
    CASE WHEN ((hash(i::bigint * 64 + 1) % 1000003 + 0.5)::double / 1000003) < 0.14 THEN 1 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2) * 8)::bigint ELSE 9 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2.4) * (account_count - 8))::bigint END AS account_id,
    DATE '2023-07-01' + floor(pow(i / contract_count, 0.92) * 1096)::integer AS starts_on
  FROM range(${lines}::bigint * 10 // 36 * ${batch} // ${batches}, ${lines}::bigint * 10 // 36 * (${batch} + 1) // ${batches}) t(i), sizes),
numbered AS (SELECT *, unnest(range(1, 1 + [1, 1, 1, 2, 2, 3, 4, 5, 7, 10][1 + (hash(i * 64 + 12) % 10)::integer])) AS line_number FROM draws),
items AS (
  SELECT *, 1 + floor(pow(((hash(line_key::bigint * 64 + 21) % 1000003 + 0.5)::double / 1000003), 3.2) * 2400)::integer AS class_id, starts_on + CASE WHEN line_number > 3 THEN (hash(line_key * 64 + 22) % 12)::integer ELSE 0 END AS out_on,
    least(floor(1 / pow(((hash(line_key::bigint * 64 + 23) % 1000003 + 0.5)::double / 1000003), 0.45)), 60)::integer AS quantity, least(ceil(2.5 * pow(1 / ((hash(line_key::bigint * 64 + 24) % 1000003 + 0.5)::double / 1000003) - 1, 0.8)), 365)::integer AS billed_days, ((hash(line_key::bigint * 64 + 25) % 1000003 + 0.5)::double / 1000003) AS override_draw
  FROM (SELECT *, i * 16 + line_number AS line_key FROM numbered)),
listed AS (SELECT *, ((18 + pow(((hash(class_id::bigint * 64 + 50) % 1000003 + 0.5)::double / 1000003), 3) * 1400) * (1 + 0.021 * (date_diff('month', DATE '2023-07-01', out_on) // 6)))::numeric(9,2) AS list_day_rate FROM items),
priced AS (
  SELECT *, (list_day_rate::double * [1, 0.93, 0.85, 0.76][CASE WHEN account_id <= 8 THEN 4 ELSE 1 + floor(pow(((hash(account_id::bigint * 64 + 40) % 1000003 + 0.5)::double / 1000003), 2.2) * 3)::integer END]::double * CASE WHEN billed_days >= 28 THEN 0.72 WHEN billed_days >= 7 THEN 0.86 ELSE 1 END
    * CASE WHEN override_draw < 0.006 THEN 0 WHEN override_draw < 0.12 THEN 0.7 + 0.28 * ((hash(line_key::bigint * 64 + 26) % 1000003 + 0.5)::double / 1000003) ELSE 1 END)::numeric(9,2) AS day_rate FROM listed)
SELECT 200000000 + i, line_number::smallint, class_id, class_id::bigint * 100000 + (hash(line_key * 64 + 27) % greatest(${lines}::bigint // 60000, 20)::ubigint)::bigint, out_on,
  CASE WHEN out_on + billed_days <= DATE '2026-07-01' THEN out_on + billed_days END, quantity, billed_days, list_day_rate, day_rate, (day_rate * quantity * billed_days)::numeric(14,2),
  (list_day_rate::double * quantity * billed_days * (0.36 + 0.3 * ((hash(line_key::bigint * 64 + 28) % 1000003 + 0.5)::double / 1000003)))::numeric(14,2), CASE WHEN class_id % 14 < 7 THEN round(billed_days * 13 * pow(((hash(line_key::bigint * 64 + 29) % 1000003 + 0.5)::double / 1000003), 1.5), 1)::real END,
  CASE WHEN override_draw < 0.006 THEN 'no charge loaner' WHEN override_draw < 0.06 THEN 'competitor quote' WHEN override_draw < 0.095 THEN 'idle fleet' WHEN override_draw < 0.12 THEN 'project bid' END
FROM priced;

-- name: credit_notes
WITH sizes AS (SELECT ${lines}::bigint * 10 // 36 AS contract_count, greatest(${lines}::bigint // 200, 400) AS account_count),
draws AS (
  SELECT i,
    CASE WHEN ((hash(i::bigint * 64 + 1) % 1000003 + 0.5)::double / 1000003) < 0.14 THEN 1 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2) * 8)::bigint ELSE 9 + floor(pow(((hash(i::bigint * 64 + 2) % 1000003 + 0.5)::double / 1000003), 2.4) * (account_count - 8))::bigint END AS account_id,
    DATE '2023-07-01' + floor(pow(i / contract_count, 0.92) * 1096)::integer AS starts_on
  FROM range(${lines}::bigint * 10 // 36 * ${batch} // ${batches}, ${lines}::bigint * 10 // 36 * (${batch} + 1) // ${batches}) t(i), sizes)
SELECT i + 1, 200000000 + i, starts_on + 10 + (hash(i * 64 + 14) % 50)::integer, (-40 / pow(((hash(i::bigint * 64 + 15) % 1000003 + 0.5)::double / 1000003), 0.7))::numeric(12,2),
  ['Rate differs from the quote', 'Rain days', 'Machine broke down on site', 'Late pickup, billed after call-off', 'Delivery was late', 'Refueling charge disputed', 'Wrong RATE loaded for the agreement'][1 + floor(pow(((hash(i::bigint * 64 + 16) % 1000003 + 0.5)::double / 1000003), 1.4) * 7)::integer] || ' (ticket ' || hash(i * 64 + 17) % 800000 || ')'
FROM draws WHERE ((hash(i::bigint * 64 + 13) % 1000003 + 0.5)::double / 1000003) < 0.045;
