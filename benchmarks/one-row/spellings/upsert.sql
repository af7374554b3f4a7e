BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
INSERT INTO entries (account, amount) VALUES (:a, 1);
INSERT INTO hot VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET balance = hot.balance + excluded.balance, version = hot.version + 1;
COMMIT;
