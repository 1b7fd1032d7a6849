-- name: date
SELECT 'DATE ''' || (DATE '2024-01-01' + i::integer) || '''' FROM range(365) t(i);

-- name: early_date
SELECT 'DATE ''' || (DATE '2024-01-01' + i::integer) || '''' FROM range(60) t(i);

-- name: change_date
SELECT 'DATE ''' || (DATE '2024-10-01' + i::integer) || '''' FROM range(270) t(i);

-- name: department
SELECT '''Department ' || lpad(i::text, 2, '0') || '''' FROM range(24) t(i);

-- name: category
SELECT '''Category ' || lpad(i::text, 4, '0') || '''' FROM range(100) t(i);

-- name: region
SELECT '''' || unnest(['North', 'Northeast', 'East', 'Southeast', 'South', 'Southwest', 'West', 'Northwest', 'Central']) || '''';

-- name: channel
SELECT '''' || unnest(['depot', 'web', 'phone', 'edi']) || '''';

-- name: name_pattern
SELECT '''%' || unnest(['flour', 'oil', 'cable', 'gloves', 'coffee', 'cleaner', 'paper', 'cheese', 'screws', 'paint', 'rice']) || '%''';

-- name: price_factor
SELECT '1.' || lpad(i::text, 3, '0') FROM range(10, 120) t(i);

-- name: minimum_count
SELECT i::text FROM range(5, 25) t(i);
