-- name: day
SELECT 'DATE ''' || (DATE '2023-08-01' + i::int) || '''' FROM range(940) t(i);
-- name: month
SELECT 'DATE ''' || (DATE '2024-07-01' + to_months(i::int))::date || '''' FROM range(21) t(i);
-- name: year_start
SELECT 'DATE ''' || (DATE '2023-07-01' + i::int) || '''' FROM range(720) t(i);
-- name: recent_day
SELECT 'DATE ''' || (DATE '2024-08-01' + i::int) || '''' FROM range(560) t(i);
-- name: region
SELECT '''' || unnest(['Northeast', 'Southeast', 'Gulf', 'Midwest', 'Mountain', 'Pacific']) || '''';
-- name: category
SELECT '''' || unnest(['aerial lifts', 'earthmoving', 'forklifts', 'compaction', 'generators', 'pumps', 'air compressors']) || '''';
-- name: attachment_category
SELECT '''' || unnest(['concrete', 'lighting', 'trench safety', 'climate control', 'hand tools', 'scaffolding']) || '''';
-- name: trade
SELECT '''' || unnest(['general contractor', 'civil', 'electrical', 'mechanical', 'industrial plant', 'landscaping']) || '''';
-- name: class
SELECT i::text FROM range(1, 61) t(i);
-- name: national_account
SELECT i::text FROM range(1, 9) t(i);
-- name: account
SELECT i::text FROM range(9, 401) t(i);
-- name: increase
SELECT (i / 1000)::numeric(4,3)::text FROM range(20, 95) t(i);
-- name: realization
SELECT (i / 1000)::numeric(4,3)::text FROM range(620, 800) t(i);
-- name: day_count
SELECT i::text FROM range(14, 60) t(i);
-- name: miles
SELECT i::text FROM range(20, 70) t(i);
-- name: amount
SELECT (i * 250)::text FROM range(20, 200) t(i);
-- name: site_pattern
SELECT '''' || unnest(['warehouse', 'highway', 'hospital', 'data center', 'school', 'refinery', 'solar']) || '%''';
-- name: remark_pattern
SELECT '''%' || unnest(['rate', 'late', 'rain', 'charge', 'broke']) || '%''';
