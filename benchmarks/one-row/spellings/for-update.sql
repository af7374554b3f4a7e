BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
SELECT balance + 1 AS b, version + 1 AS v FROM hot WHERE id = 1 FOR UPDATE \gset
UPDATE hot SET balance = :b, version = :v WHERE id = 1;
INSERT INTO entries (account, amount, after) VALUES (:a, 1, :b);
COMMIT;
