BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
INSERT INTO entries (account, amount) VALUES (:a, 1);
UPDATE hot SET balance = balance + 1, version = version + 1 WHERE id = (SELECT (balance * 0 + 1)::int FROM accounts WHERE id = :a);
COMMIT;
