BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE id = :a;
UPDATE hot SET version = version + 1 WHERE id = 1 RETURNING version AS v \gset
INSERT INTO numbered VALUES (:v, :a);
COMMIT;
