BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
UPDATE hot SET balance = balance + 1, version = version + 1 WHERE id = 1 RETURNING balance AS b \gset
INSERT INTO entries (account, amount, after) VALUES (:a, 1, :b);
COMMIT;
