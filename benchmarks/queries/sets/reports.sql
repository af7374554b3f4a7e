-- a count
SELECT count(*) FROM transfers;
-- totals by status
SELECT status, count(*), sum(amount), avg(amount) FROM transfers GROUP BY 1;
-- totals by month
SELECT date_trunc('month', booked), kind, sum(amount) FILTER (WHERE amount > 0) FROM postings GROUP BY 1, 2;
-- a week by day
SELECT created_at::date, sum(amount) FROM transfers WHERE created_at BETWEEN :'day' AND :'day'::date + 7 GROUP BY 1;
-- a quarter's sum
SELECT sum(amount) FROM transfers WHERE created_at >= '2026-04-01' AND created_at < '2026-07-01';
-- the busy account's sum
SELECT sum(amount) FROM transfers WHERE target = 1;
-- the busy account's balance
SELECT * FROM balances WHERE account_id = 1;
-- the largest transfers
SELECT id, amount FROM transfers ORDER BY amount DESC, id LIMIT 10;
-- the largest senders
SELECT source, sum(amount) FROM transfers GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- distinct senders
SELECT count(DISTINCT source) FROM transfers;
-- distinct kinds
SELECT DISTINCT kind FROM postings;
-- turnover by region
SELECT b.region, sum(t.amount) FROM transfers t JOIN accounts a ON a.id = t.source JOIN branches b ON b.id = a.branch_id GROUP BY 1;
-- failures by country
SELECT o.country, count(*) FROM transfers t JOIN owned_accounts o ON o.id = t.source WHERE t.status = 'failed' GROUP BY 1;
-- a reconciliation
SELECT count(*) FROM accounts a JOIN balances b ON b.account_id = a.id WHERE b.total <> a.balance;
-- unbalanced transfers
SELECT transfer_id FROM postings WHERE booked >= '2026-12-01' GROUP BY 1 HAVING sum(amount) <> 0;
-- the richest of each branch
SELECT sum(id) FROM (SELECT id, rank() OVER (PARTITION BY branch_id ORDER BY balance DESC) AS r FROM accounts) a WHERE r <= 3;
-- a median
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM postings WHERE booked >= '2026-12-01' AND amount > 0;
-- above the average
SELECT count(*) FROM transfers WHERE amount > (SELECT avg(amount) FROM transfers);
-- senders who never received
SELECT count(*) FROM (SELECT source FROM transfers EXCEPT SELECT target FROM transfers) a;
