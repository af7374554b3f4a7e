-- by key
SELECT * FROM accounts WHERE id = :account;
-- by a unique index
SELECT * FROM transfers WHERE reference = md5(:transfer::text)::uuid;
-- by an expression
SELECT * FROM customers WHERE lower(email) = lower('C' || :customer || '@example.com') AND deleted_at IS NULL LIMIT 1;
-- by a prefix
SELECT id, name FROM customers WHERE name LIKE 'Abc%' ORDER BY id LIMIT 10;
-- by metadata
SELECT id FROM transfers WHERE metadata @> jsonb_build_object('order', :account);
-- by the second column of a key
SELECT * FROM daily_limits WHERE account_id = :account;
-- by either of two keys
SELECT id FROM transfers WHERE id = :transfer OR reference = md5('7')::uuid OR reverses = :transfer;
-- by an id, from all partitions
SELECT * FROM postings WHERE id = :transfer;
-- by a subquery's value
SELECT id FROM transfers WHERE source = (SELECT min(id) FROM accounts WHERE customer_id = :customer);
-- by an array from a subquery
SELECT id FROM transfers WHERE source = ANY (ARRAY(SELECT id FROM accounts WHERE customer_id = :customer));
-- by a list of rows
SELECT * FROM daily_limits WHERE (tenant, account_id) IN (VALUES (:account % 4, :account), (1, 5));
-- between the tighter of two bounds
SELECT count(*) FROM transfers WHERE id > 0 AND id > :transfer AND id < 100000000 AND id < :transfer + 100;
-- last postings
SELECT * FROM postings WHERE account_id = :account ORDER BY booked DESC, id DESC LIMIT 20;
-- last postings of the busy account
SELECT * FROM postings WHERE account_id = 1 ORDER BY booked DESC, id DESC LIMIT 20;
-- last transfers in either direction
SELECT * FROM transfers WHERE source = :account OR target = :account ORDER BY created_at DESC LIMIT 20;
-- the same with IN
SELECT * FROM transfers WHERE :account IN (source, target) ORDER BY id DESC LIMIT 20;
-- the same for the busy account
SELECT * FROM transfers WHERE source = 1 OR target = 1 ORDER BY created_at DESC LIMIT 20;
-- the same through a union
SELECT * FROM movements WHERE account_id = 1 ORDER BY created_at DESC, amount LIMIT 20;
-- the next page
SELECT * FROM transfers WHERE (created_at, id) < (:'day', :transfer) ORDER BY created_at DESC, id DESC LIMIT 50;
-- a deep page
SELECT * FROM transfers ORDER BY created_at DESC LIMIT 20 OFFSET 20000;
-- a page with its total
SELECT id, count(*) OVER () FROM transfers WHERE source = :account ORDER BY id LIMIT 10;
-- a page by row numbers
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) AS n FROM transfers) t WHERE n BETWEEN 21 AND 40;
-- a page with the next row
SELECT id, lead(created_at) OVER (ORDER BY id) FROM transfers ORDER BY id LIMIT 20;
-- a page of groups with HAVING
SELECT source, count(*) FROM transfers WHERE source > :account GROUP BY source HAVING count(*) > 3 ORDER BY source LIMIT 20;
-- a page of distinct values
SELECT DISTINCT source FROM transfers WHERE source > :account ORDER BY source LIMIT 20;
-- a page of DISTINCT ON
SELECT DISTINCT ON (source) source, id FROM transfers WHERE source > :account ORDER BY source, created_at LIMIT 20;
-- a page of all partitions
SELECT * FROM postings WHERE id > :transfer ORDER BY id LIMIT 100;
-- the oldest pending
SELECT id FROM transfers WHERE status = 'pending' ORDER BY created_at LIMIT 5;
-- the first id of a day
SELECT id FROM transfers WHERE created_at >= :'day' ORDER BY created_at, id LIMIT 1;
-- extremes
SELECT min(id), max(id), max(created_at) FROM transfers;
-- extremes of partitions
SELECT max(id), (SELECT max(booked) FROM postings WHERE account_id = 1) FROM postings;
-- whether there is any
SELECT EXISTS (SELECT FROM transfers WHERE target = 1), EXISTS (SELECT FROM postings WHERE account_id = :account);
-- a month's statement
SELECT * FROM running WHERE account_id = :account AND booked >= :'day'::date - 30;
-- a balance on a day
SELECT balance_of(:account, :'day');
-- a function's first rows
SELECT id FROM sent_by(2) ORDER BY created_at DESC LIMIT 5;
-- the rate of a day
SELECT DISTINCT ON (currency) currency, rate FROM rates WHERE day <= :'day' ORDER BY currency, day DESC;
-- ancestors
WITH RECURSIVE up AS (
  SELECT b.* FROM branches b JOIN accounts a ON a.branch_id = b.id WHERE a.id = :account
  UNION ALL SELECT b.* FROM branches b JOIN up ON b.id = up.parent)
SELECT name FROM up;
-- following the money
WITH RECURSIVE trail AS (
  SELECT target, created_at, 1 AS depth FROM transfers WHERE source = :account AND target <> 1
  UNION ALL SELECT t.target, t.created_at, depth + 1 FROM trail JOIN transfers t ON t.source = trail.target AND t.created_at > trail.created_at
  WHERE depth < 3 AND t.target <> 1)
SELECT count(*) FROM trail;
