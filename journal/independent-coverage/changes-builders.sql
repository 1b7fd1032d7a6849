DELETE FROM buyers WHERE buyer_id % 7 = 3;
DELETE FROM invoices WHERE issued_on < date '2025-03-01' AND paid_on IS NOT NULL;
DELETE FROM positions WHERE material_id % 9 = 1 OR quantity > 4;
