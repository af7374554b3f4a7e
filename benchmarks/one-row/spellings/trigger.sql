BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
INSERT INTO triggered (account, amount) VALUES (:a, 1);
COMMIT;
