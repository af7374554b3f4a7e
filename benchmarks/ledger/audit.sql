-- Prints the checks that fail. Weights by account catch money in the wrong account.
\set opening 10000000000
WITH customers AS (SELECT sum(balance - :opening) AS gained, sum((id % 1009) * (balance - :opening)) AS weighted,
                          sum(version) AS versions FROM accounts WHERE id > 8),
posted AS (SELECT count(*), sum(fee) AS fees, sum((dst % 1009) * amount - (src % 1009) * (amount + fee)) AS moved FROM transfers)
SELECT name FROM customers, posted, LATERAL (VALUES
  ('money is conserved', fees = -gained AND fees = (SELECT sum(balance - :opening) FROM accounts WHERE id <= 8)),
  ('balances follow from transfers', weighted = moved),
  ('every transfer is in two statements', versions = :entries_each * count AND versions = (SELECT count(*) FROM entries WHERE account > 8)),
  ('every worker found a message', :messages_each * count = (SELECT count(*) FROM sent))) checks (name, holds)
WHERE holds IS NOT TRUE;

-- The fee accounts and some others, line by line.
SELECT DISTINCT 'statements add up' FROM (
  SELECT version - 1 = coalesce(lag(version) OVER statement, 0)
     AND balance - amount = coalesce(lag(balance) OVER statement, :opening) AS holds
  FROM entries WHERE account <= 5000 WINDOW statement AS (PARTITION BY account ORDER BY version)) lines
WHERE holds IS NOT TRUE;
SELECT DISTINCT 'statements end at the balance'
FROM (SELECT id, version, balance FROM accounts WHERE id <= 5000 AND version > 0) a
FULL JOIN (SELECT DISTINCT ON (account) account, version, balance FROM entries WHERE account <= 5000 ORDER BY account, version DESC) e ON account = id
WHERE (a.version = e.version AND a.balance = e.balance) IS NOT TRUE;
