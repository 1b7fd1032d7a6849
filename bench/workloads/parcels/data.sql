-- name: services
SELECT i::smallint, ['Ground Standard', 'Ground Economy', 'Locker Drop', 'Express Next Day', 'Ground Returns', 'Express Noon', 'International Economy', 'Express Early', 'International Priority', 'Same Day Courier'][i],
  ['ground', 'ground', 'out of home', 'express', 'ground', 'express', 'international', 'express', 'international', 'express'][i],
  [3, 5, 3, 1, 5, 1, 7, 1, 3, 1][i], (3.25 + 1.1 * i)::numeric(8,2)
FROM range(1, 11) t(i) WHERE ${batch} = 0;

-- name: depots
SELECT i::integer, country || '-' || lpad(i::text, 3, '0'), country, CASE WHEN i <= 60 THEN 'metro' WHEN i <= 150 THEN 'suburban' WHEN i <= 220 THEN 'rural' ELSE 'remote' END
FROM (SELECT i, ['DE', 'FR', 'DE', 'NL', 'PL', 'IT', 'DE', 'ES', 'FR', 'BE', 'AT', 'CZ'][1 + i % 12] AS country FROM range(1, 241) t(i)) WHERE ${batch} = 0;

-- name: charge_types
SELECT * FROM (VALUES ('FRT', 'Base freight', 'freight'), ('FUEL', 'Fuel surcharge', 'fuel'), ('TOLL', 'Road toll surcharge', 'network'),
  ('SIG', 'Signature on delivery', 'option'), ('DAS', 'Delivery area surcharge', 'network'), ('PEAK', 'Demand surcharge', 'network'),
  ('INS', 'Declared value cover', 'option'), ('AHS', 'Additional handling surcharge', 'handling'), ('ADR', 'Address correction', 'correction'),
  ('COD', 'Cash on delivery', 'option'), ('SAT', 'Saturday delivery', 'option'), ('RWT', 'Weight correction', 'correction'),
  ('OVS', 'Oversize surcharge', 'handling'), ('DGR', 'Dangerous goods handling', 'handling')) t(charge_code, description, charge_group) WHERE ${batch} = 0;

-- name: sales_reps
SELECT i::integer, 'Rep ' || lpad(i::text, 3, '0'), ['Key Accounts', 'Field North', 'Field South', 'Field East', 'Field West', 'Inside Sales', 'Partners'][1 + i % 7], (0.25 + 0.05 * (i % 5))::numeric(3,2)
FROM range(1, 421) t(i) WHERE ${batch} = 0;

-- name: fuel_prices
SELECT DATE '2024-01-01' + 7 * i::integer, (1.65 + 0.2 * sin(i / 9))::numeric(5,3) FROM range(135) t(i) WHERE ${batch} = 0;

-- name: proposed_rates
SELECT s::smallint, z::smallint, (3.4 + 1.95 * s + 0.68 * z)::numeric(8,2), (0.29 + 0.065 * s + 0.052 * z)::numeric(6,2) FROM range(1, 11) a(s), range(1, 9) b(z) WHERE ${batch} = 0;

-- name: shippers
SELECT shipper_id,
  ['Nord', 'Alpen', 'Delta', 'Rhein', 'Atlas', 'Vega', 'Linden', 'Baltic', 'Orion', 'Terra', 'Nova'][1 + shipper_id % 11] || ' ' ||
    ['Trading', 'Medical', 'Textiles', 'Parts', 'Digital', 'Foods', 'Print', 'Tools', 'Outdoor'][1 + (hash(shipper_id * 64 + 42) % 9)::integer] || ' ' || shipper_id || ' ' || ['GmbH', 'SARL', 'BV', 'SpA', 'AG'][1 + shipper_id % 5],
  CASE WHEN (hash(shipper_id * 64 + 43) % 1000003 + 0.5)::double / 1000003 > 0.08 THEN ['e-commerce', 'fashion', 'electronics', 'automotive', 'healthcare', 'industrial', 'publishing', 'food', 'cosmetics', 'furniture', 'finance', 'public sector'][1 + floor(pow((hash(shipper_id * 64 + 44) % 1000003 + 0.5)::double / 1000003, 1.8) * 12)::integer] END,
  CASE WHEN discount = 0 THEN 'list' WHEN discount < 0.2 THEN 'small business' WHEN discount < 0.38 THEN 'negotiated' ELSE 'tender' END,
  CASE WHEN discount > 0 THEN (1 + hash(shipper_id * 64 + 45) % 420)::integer END, discount::numeric(3,2),
  CASE WHEN discount >= 0.2 THEN (50 * ceil(3 / pow((hash(shipper_id * 64 + 46) % 1000003 + 0.5)::double / 1000003, 0.7)))::numeric(12,2) END,
  DATE '2023-12-31' - floor(pow((hash(shipper_id * 64 + 47) % 1000003 + 0.5)::double / 1000003, 2) * 4000)::integer,
  CASE WHEN discount > 0 THEN DATE '2026-07-01' + (hash(shipper_id * 64 + 48) % 540)::integer END
FROM (SELECT shipper_id, CASE WHEN (hash(shipper_id * 64 + 40) % 1000003 + 0.5)::double / 1000003 < 0.35 THEN 0 ELSE (5 + hash(shipper_id * 64 + 41) % 41) / 100 END AS discount FROM range(1, greatest(${lines}::bigint // 250, 500) + 1) t(shipper_id)) WHERE ${batch} = 0;

-- name: shipments
WITH sizes AS (SELECT ${lines}::bigint * 10 // 33 AS shipment_count, greatest(${lines}::bigint // 250, 500) AS shipper_count),
draws AS (
  SELECT i, shipment_count,
    CASE WHEN (hash(i * 64 + 1) % 1000003 + 0.5)::double / 1000003 >= 0.06 THEN 1 + (floor(pow((hash(i * 64 + 2) % 1000003 + 0.5)::double / 1000003, 3) * shipper_count)::bigint * 7919) % shipper_count END AS shipper_id,
    (1 + floor(pow((hash(i * 64 + 3) % 1000003 + 0.5)::double / 1000003, 2.6) * 10))::smallint AS service_id,
    (1 + floor(pow((hash(i * 64 + 4) % 1000003 + 0.5)::double / 1000003, 1.6) * 8))::smallint AS rate_zone,
    TIMESTAMP '2024-01-01' + to_seconds(floor(pow(i / shipment_count, 0.9) * 912 * 86400)::bigint) AS picked_up_at,
    least(0.1 + 2.2 * pow(1 / ((hash(i * 64 + 5) % 1000003 + 0.5)::double / 1000003) - 1, 0.62), 900)::numeric(7,2) AS actual_kg
  FROM range(${lines}::bigint * 10 // 33 * ${batch} // ${batches}, ${lines}::bigint * 10 // 33 * (${batch} + 1) // ${batches}) t(i), sizes)
SELECT 7000000000 + i, shipper_id, service_id,
  (1 + floor(pow(CASE WHEN shipper_id IS NULL OR (hash(i * 64 + 6) % 1000003 + 0.5)::double / 1000003 < 0.15 THEN (hash(i * 64 + 7) % 1000003 + 0.5)::double / 1000003 ELSE (hash(shipper_id * 64 + 49) % 1000003 + 0.5)::double / 1000003 END, 2) * 240))::integer,
  (1 + floor(pow((hash(i * 64 + 8) % 1000003 + 0.5)::double / 1000003, 1.7) * 240))::integer,
  lpad((1000 + 4 * floor(pow((hash(i * 64 + 8) % 1000003 + 0.5)::double / 1000003, 1.7) * 24000))::integer::text, 5, '0'), rate_zone, picked_up_at,
  CASE WHEN (hash(i * 64 + 9) % 1000003 + 0.5)::double / 1000003 > 0.012 AND i < shipment_count * 0.997
    THEN picked_up_at + to_minutes(floor([3, 5, 3, 1, 5, 1, 7, 1, 3, 1][service_id] * 1440 * (0.45 - (0.14 + 0.02 * rate_zone) * ln((hash(i * 64 + 10) % 1000003 + 0.5)::double / 1000003)))::bigint) END,
  actual_kg, CASE WHEN (hash(i * 64 + 11) % 1000003 + 0.5)::double / 1000003 > 0.18 THEN (actual_kg * (0.4 + 1.8 * pow((hash(i * 64 + 12) % 1000003 + 0.5)::double / 1000003, 2)))::numeric(7,2) END,
  (hash(i * 64 + 13) % 1000003 + 0.5)::double / 1000003 < 0.62, CASE WHEN shipper_id IS NULL THEN 'counter' ELSE ['api', 'portal', 'edi', 'marketplace', 'phone'][1 + floor(pow((hash(i * 64 + 14) % 1000003 + 0.5)::double / 1000003, 2.2) * 4.3)::integer] END,
  CASE WHEN shipper_id IS NOT NULL AND (hash(i * 64 + 15) % 1000003 + 0.5)::double / 1000003 < 0.55 THEN ['ORD-', 'PO-', 'WEB', 'RMA-', 'sample '][1 + floor(pow((hash(i * 64 + 16) % 1000003 + 0.5)::double / 1000003, 2) * 4.2)::integer] || hash(i * 64 + 17) % 9000000 END,
  round((3 + 1.3 * service_id + 0.5 * rate_zone + 0.45 * actual_kg) * (0.7 + 0.7 * (hash(i * 64 + 18) % 1000003 + 0.5)::double / 1000003), 4)
FROM draws;

-- name: charges
WITH sizes AS (SELECT ${lines}::bigint * 10 // 33 AS shipment_count, greatest(${lines}::bigint // 250, 500) AS shipper_count),
draws AS (
  SELECT i, shipment_count,
    CASE WHEN (hash(i * 64 + 1) % 1000003 + 0.5)::double / 1000003 >= 0.06 THEN 1 + (floor(pow((hash(i * 64 + 2) % 1000003 + 0.5)::double / 1000003, 3) * shipper_count)::bigint * 7919) % shipper_count END AS shipper_id,
    (1 + floor(pow((hash(i * 64 + 3) % 1000003 + 0.5)::double / 1000003, 2.6) * 10))::smallint AS service_id,
    (1 + floor(pow((hash(i * 64 + 4) % 1000003 + 0.5)::double / 1000003, 1.6) * 8))::smallint AS rate_zone,
    TIMESTAMP '2024-01-01' + to_seconds(floor(pow(i / shipment_count, 0.9) * 912 * 86400)::bigint) AS picked_up_at,
    least(0.1 + 2.2 * pow(1 / ((hash(i * 64 + 5) % 1000003 + 0.5)::double / 1000003) - 1, 0.62), 900)::numeric(7,2) AS actual_kg
  FROM range(${lines}::bigint * 10 // 33 * ${batch} // ${batches}, ${lines}::bigint * 10 // 33 * (${batch} + 1) // ${batches}) t(i), sizes),
priced AS (
  SELECT i, picked_up_at::date + (8 - isodow(picked_up_at))::integer AS invoiced_on, CASE WHEN shipper_id IS NULL THEN 0 ELSE CASE WHEN (hash(shipper_id * 64 + 40) % 1000003 + 0.5)::double / 1000003 < 0.35 THEN 0 ELSE (5 + hash(shipper_id * 64 + 41) % 41) / 100 END END AS discount,
    (3.2 + 1.8 * service_id + 0.6 * rate_zone + ceil(actual_kg)::double * (0.25 + 0.06 * service_id + 0.05 * rate_zone)) * (1 + 0.049 * (year(picked_up_at) - 2024)) AS freight,
    0.14 + 0.035 * sin(((picked_up_at::date - DATE '2024-01-01') // 7) / 9) AS fuel_rate,
    unnest(range(1, 1 + [2, 2, 2, 3, 3, 3, 3, 4, 5, 6][1 + (hash(i * 64 + 19) % 10)::integer])) AS n
  FROM draws),
typed AS (
  SELECT *, CASE WHEN n <= 2 THEN n ELSE 3 + floor(pow((hash(i * 64 + 20 + n) % 1000003 + 0.5)::double / 1000003, 2.3) * 11.5)::integer END AS type_index, (hash(i * 64 + 27 + n) % 1000003 + 0.5)::double / 1000003 AS override_draw FROM priced),
listed AS (
  SELECT *, (CASE n WHEN 1 THEN freight WHEN 2 THEN freight * fuel_rate ELSE [0.35, 2.5, 3.9, 1.2, 6, 14.5, 11, 7.5, 16, 4.8, 62, 45][type_index - 2] END)::numeric(10,2) AS list_amount FROM typed)
SELECT 7000000000 + i, n::smallint, ['FRT', 'FUEL', 'TOLL', 'SIG', 'DAS', 'PEAK', 'INS', 'AHS', 'ADR', 'COD', 'SAT', 'RWT', 'OVS', 'DGR'][type_index], invoiced_on, list_amount,
  (list_amount * CASE WHEN n <= 2 THEN 1 - discount ELSE 1 - discount / 3 END * CASE WHEN override_draw < 0.015 THEN 0 WHEN override_draw < 0.05 THEN 0.8 ELSE 1 END)::numeric(10,2),
  CASE WHEN override_draw < 0.01 THEN 'goodwill waiver' WHEN override_draw < 0.015 THEN 'service failure waiver' WHEN override_draw < 0.035 THEN 'spot quote'
    WHEN override_draw < 0.046 THEN 'competitor match' WHEN override_draw < 0.05 THEN 'manager approval' END
FROM listed;

-- name: disputes
WITH sizes AS (SELECT ${lines}::bigint * 10 // 33 AS shipment_count, greatest(${lines}::bigint // 250, 500) AS shipper_count),
draws AS (
  SELECT i, shipment_count,
    CASE WHEN (hash(i * 64 + 1) % 1000003 + 0.5)::double / 1000003 >= 0.06 THEN 1 + (floor(pow((hash(i * 64 + 2) % 1000003 + 0.5)::double / 1000003, 3) * shipper_count)::bigint * 7919) % shipper_count END AS shipper_id,
    (1 + floor(pow((hash(i * 64 + 3) % 1000003 + 0.5)::double / 1000003, 2.6) * 10))::smallint AS service_id,
    (1 + floor(pow((hash(i * 64 + 4) % 1000003 + 0.5)::double / 1000003, 1.6) * 8))::smallint AS rate_zone,
    TIMESTAMP '2024-01-01' + to_seconds(floor(pow(i / shipment_count, 0.9) * 912 * 86400)::bigint) AS picked_up_at,
    least(0.1 + 2.2 * pow(1 / ((hash(i * 64 + 5) % 1000003 + 0.5)::double / 1000003) - 1, 0.62), 900)::numeric(7,2) AS actual_kg
  FROM range(${lines}::bigint * 10 // 33 * ${batch} // ${batches}, ${lines}::bigint * 10 // 33 * (${batch} + 1) // ${batches}) t(i), sizes),
raised AS (
  SELECT i, picked_up_at::date + 8 + (hash(i * 64 + 35) % 30)::integer AS raised_on, (hash(i * 64 + 36) % 1000003 + 0.5)::double / 1000003 < 0.88 AS is_closed,
    (2 + (6 + actual_kg) / pow((hash(i * 64 + 37) % 1000003 + 0.5)::double / 1000003, 0.5) / 2)::numeric(10,2) AS claimed_amount
  FROM draws WHERE (hash(i * 64 + 34) % 1000003 + 0.5)::double / 1000003 < CASE WHEN actual_kg > 20 THEN 0.07 ELSE 0.02 END)
SELECT i + 1, 7000000000 + i, raised_on, CASE WHEN is_closed THEN raised_on + floor(-9 * ln((hash(i * 64 + 38) % 1000003 + 0.5)::double / 1000003))::integer END, claimed_amount,
  CASE WHEN is_closed THEN (claimed_amount * [0, 0, 0.5, 1, 1][1 + (hash(i * 64 + 39) % 5)::integer])::numeric(10,2) END,
  ['Billed weight is higher than our scale', 'Late delivery, refund requested', 'Contract discount not applied', 'Fuel surcharge differs from the published table', 'Duplicate invoice line',
    'Address was correct, remove the fee', 'Parcel arrived damaged', 'Oversize SURCHARGE on a standard carton'][1 + floor(pow((hash(i * 64 + 50) % 1000003 + 0.5)::double / 1000003, 1.5) * 8)::integer] || ', see invoice ' || hash(i * 64 + 51) % 900000
FROM raised;
