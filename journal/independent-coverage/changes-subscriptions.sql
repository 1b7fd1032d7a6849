DELETE FROM subscribers WHERE subscriber_id % 5 = 3;
DELETE FROM shipments WHERE shipped_on < date '2024-04-01';
