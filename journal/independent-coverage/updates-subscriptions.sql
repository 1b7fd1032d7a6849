UPDATE shipments SET charged = charged * 3, credit = 25 WHERE subscriber_id % 330 = 7;
UPDATE shipments SET subscriber_id = subscriber_id / 400 * 400 + 1 WHERE subscriber_id % 400 BETWEEN 2 AND 9;
UPDATE shipments SET rating = NULL WHERE shipped_on < date '2024-05-01';
UPDATE shipments SET rating = 2 WHERE subscriber_id % 500 = 11;
UPDATE subscribers SET monthly_fee = 19.99 WHERE is_office;
