BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
UPDATE hot SET balance = balance + 1, version = version + 1 WHERE id = 1;
INSERT INTO children (account, hot) VALUES (:a, 1);
COMMIT;
