-- name: day
SELECT 'DATE ''' || (DATE '2024-02-01' + i::int) || '''' FROM range(760) t(i);
-- name: month
SELECT 'DATE ''' || (DATE '2024-01-01' + to_months(i::int))::date || '''' FROM range(27) t(i);
-- name: year_start
SELECT 'DATE ''' || (DATE '2024-01-01' + i::int) || '''' FROM range(540) t(i);
-- name: recent_day
SELECT 'DATE ''' || (DATE '2025-04-01' + i::int) || '''' FROM range(360) t(i);
-- name: renewal_day
SELECT 'DATE ''' || (DATE '2026-07-01' + i::int) || '''' FROM range(450) t(i);
-- name: country
SELECT '''' || unnest(['DE', 'FR', 'NL', 'PL', 'IT', 'ES', 'BE', 'AT', 'CZ']) || '''';
-- name: industry
SELECT '''' || unnest(['e-commerce', 'fashion', 'electronics', 'automotive', 'healthcare', 'industrial', 'publishing', 'food']) || '''';
-- name: family
SELECT '''' || unnest(['ground', 'express', 'international', 'out of home']) || '''';
-- name: service
SELECT i::text FROM range(1, 11) t(i);
-- name: accessorial
SELECT '''' || unnest(['SIG', 'DAS', 'PEAK', 'INS', 'AHS', 'ADR', 'COD', 'SAT', 'OVS']) || '''';
-- name: weight
SELECT (i / 10)::numeric(4,1)::text FROM range(100, 320) t(i);
-- name: increase
SELECT (i / 1000)::numeric(4,3)::text FROM range(25, 90) t(i);
-- name: shipment_count
SELECT i::text FROM range(10, 60) t(i);
-- name: amount
SELECT i::text FROM range(80, 300) t(i);
-- name: shipper
SELECT i::text FROM range(1, 501) t(i);
-- name: company_pattern
SELECT '''%' || a || ' ' || b || '%''' FROM unnest(['nord', 'alpen', 'delta', 'rhein', 'atlas', 'vega']) s(a), unnest(['trading', 'medical', 'parts', 'foods', 'tools']) t(b);
-- name: comment_pattern
SELECT '''%' || unnest(['surcharge', 'weight', 'discount', 'late', 'duplicate', 'fee']) || '%''';
-- name: postcode_pattern
SELECT '''' || i || '%''' FROM range(10, 96) t(i);
