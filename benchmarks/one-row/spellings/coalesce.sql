BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
INSERT INTO entries (account, amount) VALUES (:a, 1);
UPDATE hot SET balance = COALESCE(balance, 0) + 1, version = COALESCE(version, 0) + 1 WHERE id = 1;
COMMIT;
