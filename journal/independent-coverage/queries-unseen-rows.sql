SELECT corr(fare, day) AS correlation FROM (SELECT fare, day FROM bookings UNION ALL SELECT target, region_id FROM regions) t;
SELECT sum(fare) AS revenue FROM (SELECT fare FROM bookings WHERE fare > 700 ORDER BY booking_id LIMIT 3000) t;
SELECT max(position) AS n FROM (SELECT row_number() OVER (ORDER BY booking_id) AS position FROM bookings WHERE fare > 800) t;
SELECT max(total) AS revenue FROM (SELECT sum(fare) OVER (ORDER BY booking_id) AS total FROM bookings WHERE fare > 850) t;
SELECT booking_id, rank() OVER (ORDER BY fare DESC) AS position FROM bookings WHERE fare > 950;
SELECT sum(highest) AS total FROM (SELECT max(fare) AS highest FROM bookings WHERE fare > 700 GROUP BY region_id, day) t;
SELECT count(*) FILTER (WHERE x > 800) AS high_count FROM (SELECT fare AS x FROM (SELECT fare, row_number() OVER (PARTITION BY day ORDER BY booking_id) AS position FROM bookings) w WHERE position > 1) t;
