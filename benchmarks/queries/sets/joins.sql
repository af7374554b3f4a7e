-- a customer's transfers
SELECT t.* FROM customers c JOIN accounts a ON a.customer_id = c.id JOIN transfers t ON t.source = a.id WHERE c.id = :customer ORDER BY t.id DESC LIMIT 20;
-- in either direction
SELECT t.id FROM accounts a JOIN transfers t ON t.source = a.id OR t.target = a.id WHERE a.customer_id = :customer;
-- a customer's postings
SELECT p.* FROM postings p JOIN accounts a ON a.id = p.account_id WHERE a.customer_id = :customer ORDER BY booked DESC, p.id DESC LIMIT 20;
-- the same with IN
SELECT * FROM postings WHERE account_id IN (SELECT id FROM accounts WHERE customer_id = :customer) ORDER BY booked DESC, id DESC LIMIT 20;
-- the same with EXISTS
SELECT * FROM postings p WHERE EXISTS (SELECT FROM accounts a WHERE a.id = p.account_id AND a.customer_id = :customer);
-- a page of a view of outer joins
SELECT * FROM transfer_details ORDER BY id DESC LIMIT 20;
-- a search in that view
SELECT id, sender FROM transfer_details WHERE source_iban = (SELECT iban FROM accounts WHERE id = :account);
-- a search by its second join
SELECT id, sender FROM transfer_details WHERE target_iban = (SELECT iban FROM accounts WHERE id = :account);
-- a count of that view
SELECT count(*) FROM transfer_details WHERE amount > 5;
-- an inner join after outer joins
SELECT t.id, r.id, d.iban FROM transfers t LEFT JOIN transfers r ON r.reverses = t.id LEFT JOIN accounts d ON d.id = t.target
LEFT JOIN customers c ON c.id = d.customer_id LEFT JOIN branches b ON b.id = d.branch_id LEFT JOIN watchlist w ON w.customer_id = c.id
JOIN accounts s ON s.id = t.source WHERE s.customer_id = :customer AND b.name IS DISTINCT FROM w.reason;
-- two views of joins
SELECT s.name, d.name, t.amount FROM transfers t JOIN owned_accounts s ON s.id = t.source JOIN owned_accounts d ON d.id = t.target WHERE s.customer_id = :customer;
-- an account and its grouped view
SELECT a.iban, b.total FROM accounts a LEFT JOIN balances b ON b.account_id = a.id WHERE a.id = :account;
-- an account and its window
SELECT a.iban, r.total FROM accounts a JOIN running r ON r.account_id = a.id WHERE a.id = :account;
-- the last transfer of each of a page
SELECT a.id, t.id FROM accounts a LEFT JOIN LATERAL (SELECT id FROM transfers WHERE source = a.id ORDER BY created_at DESC LIMIT 1) t ON true
WHERE a.id > :account ORDER BY a.id LIMIT 100;
-- the last posting of each of a page
SELECT a.id, p.booked FROM accounts a LEFT JOIN LATERAL (SELECT booked FROM postings WHERE account_id = a.id ORDER BY booked DESC LIMIT 1) p ON true
WHERE a.id > :account ORDER BY a.id LIMIT 100;
-- the balance of each of a page
SELECT id, (SELECT sum(amount) FROM postings WHERE account_id = a.id) FROM accounts a WHERE id > :account ORDER BY id LIMIT 100;
-- subqueries beside a sort
SELECT id, (SELECT count(*) FROM transfers WHERE source = a.id) FROM accounts a ORDER BY balance DESC, id LIMIT 10;
-- a function beside a sort
SELECT id, balance_of(id, :'day') FROM accounts a WHERE branch_id < 20 ORDER BY balance DESC, id LIMIT 10;
-- nested JSON
SELECT jsonb_build_object('name', name, 'accounts', (
  SELECT jsonb_agg(jsonb_build_object('iban', iban, 'sent', (SELECT jsonb_agg(amount ORDER BY id) FROM transfers WHERE source = a.id)) ORDER BY id)
  FROM accounts a WHERE customer_id = c.id)) FROM customers c WHERE id BETWEEN :customer AND :customer + 9;
-- transfers with their legs
SELECT t.id, array_agg(p.amount ORDER BY p.id) FROM transfers t JOIN postings p ON p.transfer_id = t.id WHERE t.id BETWEEN :transfer AND :transfer + 200 GROUP BY t.id;
-- a page of an outer join's groups
SELECT c.id, c.name, count(a.id) FROM customers c LEFT JOIN accounts a ON a.customer_id = c.id GROUP BY c.id ORDER BY c.id LIMIT 20;
-- a page in the order of the joined key
SELECT a.id, t.id FROM accounts a JOIN transfers t ON t.source = a.id WHERE a.id > :account ORDER BY a.id, t.id LIMIT 20;
-- an ORM's distinct page
SELECT DISTINCT c.id, c.name FROM customers c JOIN accounts a ON a.customer_id = c.id WHERE a.currency = 'USD' ORDER BY c.id LIMIT 20;
-- a page with a large IN
SELECT id FROM accounts WHERE id IN (SELECT source FROM transfers WHERE amount > 100) AND id > :account ORDER BY id LIMIT 20;
-- one row with a large IN
SELECT id FROM accounts WHERE customer_id = :customer AND id IN (SELECT target FROM transfers);
-- a correlated IN
SELECT id FROM accounts a WHERE customer_id = :customer AND 1 IN (SELECT target FROM transfers WHERE source = a.id);
-- nested INs
SELECT count(*) FROM transfers WHERE source IN (SELECT id FROM accounts WHERE customer_id IN (SELECT customer_id FROM watchlist));
-- nested EXISTS
SELECT count(*) FROM transfers t WHERE EXISTS (SELECT FROM accounts a WHERE a.id = t.source AND EXISTS (SELECT FROM watchlist w WHERE w.customer_id = a.customer_id));
-- an ORM's EXISTS
SELECT count(*) FROM transfers t WHERE EXISTS (SELECT 1 FROM accounts a WHERE a.id = t.source AND a.customer_id = :customer LIMIT 1);
-- EXISTS with an inequality
SELECT count(*) FROM transfers t WHERE EXISTS (SELECT FROM accounts a WHERE a.id = t.source AND a.customer_id = :customer AND a.balance > t.amount);
-- watched customers' postings
SELECT w.customer_id, sum(p.amount) FROM watchlist w JOIN accounts a USING (customer_id) JOIN postings p ON p.account_id = a.id GROUP BY 1;
-- a branch's postings
SELECT count(*), sum(p.amount) FROM accounts a JOIN postings p ON p.account_id = a.id WHERE a.branch_id = 7 AND p.booked >= '2026-11-01';
-- not yet reversed
SELECT id FROM transfers t WHERE source = :account AND NOT EXISTS (SELECT FROM transfers r WHERE r.reverses = t.id);
-- transfers of a day without postings
SELECT count(*) FROM transfers t LEFT JOIN postings p ON p.transfer_id = t.id WHERE p.id IS NULL AND t.created_at >= :'day' AND t.created_at < :'day'::date + 1;
-- accounts that never received
SELECT count(*) FROM accounts a WHERE NOT EXISTS (SELECT FROM transfers WHERE target = a.id);
-- customers who are not watched
SELECT count(*) FROM customers WHERE id NOT IN (SELECT customer_id FROM watchlist);
-- the latest of each by a subquery
SELECT id FROM transfers t WHERE source BETWEEN :account AND :account + 20 AND created_at = (SELECT max(created_at) FROM transfers WHERE source = t.source);
-- converted at the day's rate
SELECT sum(t.amount * (SELECT rate FROM rates r WHERE r.currency = a.currency AND r.day <= t.created_at::date ORDER BY day DESC LIMIT 1))
FROM transfers t JOIN accounts a ON a.id = t.source WHERE t.id BETWEEN :transfer AND :transfer + 2000;
-- repeated within a day
SELECT count(*) FROM transfers a JOIN transfers b ON b.source = a.source AND b.created_at > a.created_at AND b.created_at < a.created_at + interval '1 day'
WHERE a.id BETWEEN :transfer AND :transfer + 2000;
-- a calendar of counts
SELECT d, count(t.id) FROM generate_series(:'day'::timestamptz, :'day'::timestamptz + interval '6 days', '1 day') d
LEFT JOIN transfers t ON t.created_at >= d AND t.created_at < d + interval '1 day' GROUP BY d;
-- parameters in a CTE
WITH wanted AS (SELECT :account::bigint AS id, :'day'::date AS since)
SELECT (SELECT count(*) FROM postings, wanted w WHERE account_id = w.id AND booked >= since), (SELECT count(*) FROM transfers, wanted w WHERE source = w.id);
-- a union as the inner side
SELECT a.id, sum(m.amount) FROM accounts a JOIN movements m ON m.account_id = a.id WHERE a.id BETWEEN :account AND :account + 50 GROUP BY 1;
-- a full join of two groups
SELECT * FROM (SELECT target AS other, sum(amount) FROM transfers WHERE source = :account GROUP BY 1) a
FULL JOIN (SELECT source AS other, count(*) FROM transfers WHERE target = :account GROUP BY 1) b USING (other);
