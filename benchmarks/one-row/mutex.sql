-- The increment holds the row's lock, so the check of the limit must see every earlier payment.
BEGIN;
UPDATE hot SET version = version + 1 WHERE id = 1;
INSERT INTO entries (account, amount) SELECT 1, 80 WHERE (SELECT coalesce(sum(amount), 0) FROM entries) + 80 <= 100;
\sleep 300 ms
COMMIT;
