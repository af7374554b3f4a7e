-- Hibernate flushes inserts, then updates. If the version has changed, the transaction starts again.
BEGIN;
SELECT balance + 1 AS b, version AS v, version + 1 AS w FROM hot WHERE id = 1 \gset
INSERT INTO entries (account, amount) VALUES (:a, 1);
\set won 0
UPDATE hot SET balance = :b, version = :w WHERE id = 1 AND version = :v RETURNING 1 AS won \aset
\if :won = 0
SELECT start_again();
\endif
COMMIT;
