BEGIN;
UPDATE hot SET balance = balance - 1, version = version + 1 WHERE id = 1 AND balance >= 1;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
INSERT INTO entries (account, amount) VALUES (:a, 1);
COMMIT;
