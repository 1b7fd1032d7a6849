-- A wholesaler's sales of 2024 and 2025. Keys are sparse, and unrelated to popularity and to load order.
-- Products follow a Zipf-Mandelbrot distribution; prices and quantities have Pareto tails. One customer has 3% of the orders.
-- There are about ${lines} order lines, a fifth as many orders and a quarter as many quotes.

-- name: suppliers
SELECT 'SUP-' || upper(to_base(i * 2654435761 % 4294967296, 36, 7)), ['Nordic', 'Atlas', 'Meridian', 'Harbor', 'Sierra', 'Delta', 'Orchard'][1 + i % 7] || ' Supply ' || i,
  CASE WHEN i % 23 > 0 THEN ['US', 'CN', 'DE', 'MX', 'IT', 'IN', 'VN', 'PL', 'BR', 'TR', 'ES', 'CA'][1 + floor(12 * pow(((hash(i * 64 + 4) % 1000003 + 0.5)::double / 1000003), 2))::integer] END,
  [14, 30, 30, 45, 60, 90][1 + (hash(i) % 6)::integer]
FROM range(20000) t(i) WHERE ${batch} = 0;

-- name: products
SELECT ((p::hugeint * 6364136223846793005 + 1442695040888963407) % 9223372036854775808)::bigint, ['AX', 'BR', 'CL', 'DM', 'EL', 'FS', 'GR', 'HW'][1 + (hash(p * 64 + 1) % 8)::integer] || '-' || upper(to_base(p * 2654435761 % 4294967296, 36, 7)),
  ['Organic', 'Classic', 'Premium', 'Value', 'Heavy duty', 'Fresh', 'Frozen', 'Compact', 'Bulk'][1 + (hash(p * 64 + 5) % 9)::integer] || ' ' ||
    ['flour', 'oil', 'cable', 'gloves', 'coffee', 'cleaner', 'paper', 'cheese', 'screws', 'paint', 'rice'][1 + (hash(p * 64 + 6) % 11)::integer] || ' ' || p,
  'Department ' || lpad((c % 24)::text, 2, '0'), 'Category ' || lpad(c::text, 4, '0'),
  CASE WHEN ((hash(p * 64 + 7) % 1000003 + 0.5)::double / 1000003) > 0.08 THEN 'Brand ' || floor(40 * (pow(1 + 30000 / 40, ((hash(p * 64 + 8) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint END,
  CASE WHEN ((hash(p * 64 + 9) % 1000003 + 0.5)::double / 1000003) > 0.02 THEN 'SUP-' || upper(to_base(floor(100 * (pow(1 + 20000 / 100, ((hash(p * 64 + 10) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint * 2654435761 % 4294967296, 36, 7)) END,
  ['each', 'each', 'case', 'kg', 'litre'][1 + p % 5], (0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003))::numeric(12,2),
  CASE WHEN ((hash(p * 64 + 11) % 1000003 + 0.5)::double / 1000003) > 0.03 THEN ((0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003)) * (0.45 + 0.4 * ((hash(p * 64 + 12) % 1000003 + 0.5)::double / 1000003)))::numeric(14,4) END,
  DATE '2023-12-31' - (hash(p * 64 + 13) % 3650)::integer, ((hash(p * 64 + 14) % 1000003 + 0.5)::double / 1000003) < 0.15
FROM (SELECT p, floor(150 * (pow(1 + 1200 / 150, ((hash(p * 64 + 15) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint AS c FROM range(1000000) t(p) WHERE ${batch} = 0);

-- name: listings
SELECT ['AX', 'BR', 'CL', 'DM', 'EL', 'FS', 'GR', 'HW'][1 + (hash(p * 64 + 1) % 8)::integer] || '-' || upper(to_base(p * 2654435761 % 4294967296, 36, 7)), ((p::hugeint * 6364136223846793005 + 1442695040888963407) % 9223372036854775808)::bigint,
  ((0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003)) * (0.92 + 0.16 * ((hash(p * 64 + 16) % 1000003 + 0.5)::double / 1000003)))::numeric(12,2),
  CASE WHEN ((hash(p * 64 + 17) % 1000003 + 0.5)::double / 1000003) > 0.4 THEN ((0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003)) * (0.8 + 0.4 * ((hash(p * 64 + 18) % 1000003 + 0.5)::double / 1000003)))::numeric(12,2) END,
  CASE WHEN hash(p * 64 + 19) % 4 > 0 THEN (5 - hash(p * 64 + 21) % 35 / 10)::numeric(2,1) END,
  ['active', 'active', 'active', 'active', 'clearance', 'discontinued'][1 + (hash(p * 64 + 22) % 6)::integer]
FROM range(1000000) t(p) WHERE ${batch} = 0;

-- name: depots
SELECT 'D' || lpad((i * 7919 % 100000)::text, 5, '0'), ['North', 'Northeast', 'East', 'Southeast', 'South', 'Southwest', 'West', 'Northwest', 'Central'][1 + (hash(i) % 9)::integer],
  1 + i % 14, DATE '2023-12-31' - (hash(i * 64 + 23) % 9000)::integer
FROM range(800) t(i) WHERE ${batch} = 0;

-- name: customers
SELECT ((i::hugeint * 6364136223846793005 + 11) % 9223372036854775808)::bigint,
  CASE WHEN ((hash(i * 64 + 24) % 1000003 + 0.5)::double / 1000003) > 0.1 THEN ['restaurant', 'retailer', 'builder', 'hotel', 'caterer', 'office', 'school', 'clinic'][1 + floor(8 * pow(((hash(i * 64 + 25) % 1000003 + 0.5)::double / 1000003), 1.7))::integer] END,
  ['list', 'list', 'list', 'silver', 'silver', 'gold', 'contract'][1 + (hash(i * 64 + 26) % 7)::integer], DATE '2023-12-31' - (hash(i * 64 + 27) % 2500)::integer
FROM range((${lines} // 100 + 1)) t(i) WHERE ${batch} = 0;

-- name: orders
SELECT 7000000000 + 3 * i, CASE WHEN ((hash(i * 64 + 28) % 1000003 + 0.5)::double / 1000003) > 0.06 THEN ((c::hugeint * 6364136223846793005 + 11) % 9223372036854775808)::bigint END,
  'D' || lpad(((CASE WHEN hash(i * 64 + 29) % 5 > 0 THEN hash(c) % 800 ELSE floor(60 * (pow(1 + 800 / 60, ((hash(i * 64 + 30) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint END)::bigint * 7919 % 100000)::text, 5, '0'),
  DATE '2024-01-01' + (i * 731 // (${lines} // 5))::integer, ['depot', 'depot', 'web', 'web', 'phone', 'edi'][1 + (hash(i * 64 + 31) % 6)::integer]
FROM (SELECT i, CASE WHEN ((hash(i * 64 + 32) % 1000003 + 0.5)::double / 1000003) < 0.03 THEN 0 ELSE floor(((${lines} // 100 + 1) / 50) * (pow(1 + (${lines} // 100 + 1) / ((${lines} // 100 + 1) / 50), ((hash(i * 64 + 20) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint END AS c
  FROM range((${lines} // 5) * ${batch}::bigint // ${batches}, (${lines} // 5) * (${batch}::bigint + 1) // ${batches}) t(i));

-- name: order_lines
SELECT 7000000000 + 3 * i, n, CASE WHEN ((hash(l * 64 + 33) % 1000003 + 0.5)::double / 1000003) > 0.005 THEN ((p::hugeint * 6364136223846793005 + 1442695040888963407) % 9223372036854775808)::bigint END,
  (CASE WHEN ((hash(l * 64 + 34) % 1000003 + 0.5)::double / 1000003) < 0.015 THEN -1 ELSE 1 END *
    round(pow(((hash(l * 64 + 35) % 1000003 + 0.5)::double / 1000003), -0.6) * CASE WHEN p % 5 < 3 THEN 1 ELSE 0.4 END / sqrt(factor), CASE WHEN p % 5 < 3 THEN 0 ELSE 3 END))::numeric(12,3),
  ((0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003)) * factor * (1 + 0.08 * i / (${lines} // 5)))::numeric(12,2),
  CASE WHEN ((hash(l * 64 + 36) % 1000003 + 0.5)::double / 1000003) < 0.3 THEN [0.02, 0.05, 0.075, 0.1, 0.15, 0.25][1 + (hash(l * 64 + 37) % 6)::integer] END,
  CASE WHEN ((hash(l * 64 + 36) % 1000003 + 0.5)::double / 1000003) < 0.12 THEN 'PROMO-' || (i * 104 // (${lines} // 5) * 30 + hash(p) % 30) END
FROM (SELECT *, floor(200 * (pow(1 + 1000000 / 200, ((hash(l * 64 + 38) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint AS p, 0.85 + hash(l * 64 + 39) % 7 / 20 AS factor
  FROM (SELECT i, n, i * 256 + n AS l
    FROM (SELECT i, unnest(range(1, 1 + least(200, ceil(-4.5 * ln(((hash(i * 64 + 40) % 1000003 + 0.5)::double / 1000003))))::bigint)) AS n
      FROM range((${lines} // 5) * ${batch}::bigint // ${batches}, (${lines} // 5) * (${batch}::bigint + 1) // ${batches}) t(i))));

-- name: quotes
SELECT 500000000 + i, ((floor(((${lines} // 100 + 1) / 50) * (pow(1 + (${lines} // 100 + 1) / ((${lines} // 100 + 1) / 50), ((hash((i + 4000000000000) * 64 + 20) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint::hugeint * 6364136223846793005 + 11) % 9223372036854775808)::bigint,
  ['AX', 'BR', 'CL', 'DM', 'EL', 'FS', 'GR', 'HW'][1 + (hash(p * 64 + 1) % 8)::integer] || '-' || upper(to_base(p * 2654435761 % 4294967296, 36, 7)),
  DATE '2024-01-01' + (i * 731 // (${lines} // 4))::integer, round(10 * pow(((hash(i * 64 + 41) % 1000003 + 0.5)::double / 1000003), -0.6), CASE WHEN p % 5 < 3 THEN 0 ELSE 3 END)::numeric(12,3),
  ((0.6 / pow(((hash(p * 64 + 2) % 1000003 + 0.5)::double / 1000003), 0.8) + 14 * ((hash(p * 64 + 3) % 1000003 + 0.5)::double / 1000003)) * factor)::numeric(12,2), CASE WHEN ((hash(i * 64 + 42) % 1000003 + 0.5)::double / 1000003) > 0.1 THEN ((hash(i * 64 + 43) % 1000003 + 0.5)::double / 1000003) > 2 * factor - 1.2 END
FROM (SELECT i, floor(200 * (pow(1 + 1000000 / 200, ((hash(i * 64 + 44) % 1000003 + 0.5)::double / 1000003)) - 1))::bigint AS p, 0.7 + 0.3 * ((hash(i * 64 + 45) % 1000003 + 0.5)::double / 1000003) AS factor
  FROM range((${lines} // 4) * ${batch}::bigint // ${batches}, (${lines} // 4) * (${batch}::bigint + 1) // ${batches}) t(i));
