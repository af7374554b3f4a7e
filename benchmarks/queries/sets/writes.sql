-- a versioned update
UPDATE accounts SET balance = balance - 1, version = version + 1 WHERE id = :account AND version = 0 RETURNING balance;
-- a transfer in one statement
WITH debit AS (UPDATE accounts SET balance = balance - 1 WHERE id = :account RETURNING id),
credit AS (UPDATE accounts SET balance = balance + 1 WHERE id = :account + 1 AND EXISTS (SELECT FROM debit) RETURNING id),
made AS (INSERT INTO transfers SELECT 0, md5('')::uuid, debit.id, credit.id, 1, 'pending', '2027-01-01' FROM debit, credit RETURNING *)
INSERT INTO postings SELECT -leg, '2027-01-01', CASE leg WHEN 1 THEN source ELSE target END, id, amount, 'payment' FROM made, generate_series(1, 2) leg RETURNING account_id;
-- an update from a list
UPDATE accounts a SET balance = balance + v.amount FROM (VALUES (:account, -1), (:account + 7, 1)) v (id, amount) WHERE a.id = v.id RETURNING balance;
-- an update through a join
UPDATE accounts a SET balance = balance + t.amount FROM transfers t WHERE t.id = :transfer AND a.id IN (t.source, t.target) RETURNING balance;
-- an update with EXISTS
UPDATE transfers t SET status = 'held' WHERE EXISTS (SELECT FROM accounts a WHERE a.id = t.source AND a.customer_id = :customer) RETURNING id;
-- a lock with EXISTS
SELECT id FROM accounts a WHERE EXISTS (SELECT FROM transfers t WHERE t.id = :transfer AND t.source = a.id) FOR UPDATE;
-- a lock through a join
SELECT a.id FROM accounts a JOIN customers c ON c.id = a.customer_id WHERE lower(c.email) = 'c' || :customer || '@example.com' ORDER BY a.id FOR UPDATE OF a;
-- a delete with IN
DELETE FROM postings WHERE transfer_id IN (SELECT id FROM transfers WHERE source = :account) RETURNING id;
-- a delete with USING
DELETE FROM postings p USING transfers t WHERE p.transfer_id = t.id AND p.booked = t.created_at::date AND t.source = :account RETURNING p.id;
-- a batch of old rows
DELETE FROM transfers WHERE id IN (SELECT id FROM transfers WHERE created_at < :'day' ORDER BY created_at LIMIT 100) RETURNING id;
-- a queue's head
UPDATE transfers SET status = 'settled' WHERE id = (SELECT id FROM transfers WHERE status = 'pending' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
-- a queue's head in a CTE
WITH head AS (SELECT id FROM transfers WHERE status = 'pending' ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED)
UPDATE transfers t SET status = 'settled' FROM head WHERE t.id = head.id RETURNING t.id;
-- an upsert
INSERT INTO daily_limits VALUES (:account % 4, :account, 5) ON CONFLICT (tenant, account_id) DO UPDATE SET spent = daily_limits.spent + excluded.spent RETURNING spent;
-- an insert unless it is there
INSERT INTO transfers SELECT 0, md5('')::uuid, 1, 2, 1, 'pending', '2027-01-01' WHERE NOT EXISTS (SELECT FROM transfers WHERE reference = md5('')::uuid) RETURNING id;
-- an insert within a limit
INSERT INTO postings SELECT 0, '2027-01-01', :account, 0, 1, 'card'
WHERE (SELECT coalesce(sum(amount), 0) FROM postings WHERE account_id = :account AND booked > date '2027-01-01' - 30) < 1e9 RETURNING id;
-- a merge
MERGE INTO daily_limits l USING (SELECT id FROM accounts WHERE customer_id = :customer) a ON (l.tenant, l.account_id) = (a.id % 4, a.id)
WHEN MATCHED THEN UPDATE SET spent = spent + 1 WHEN NOT MATCHED THEN INSERT VALUES (a.id % 4, a.id, 1);
-- balances from their postings
UPDATE accounts a SET balance = (SELECT coalesce(sum(amount), 0) FROM postings WHERE account_id = a.id) WHERE id BETWEEN :account AND :account + 100 RETURNING balance;
