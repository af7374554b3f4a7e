SELECT 'only fees have left the accounts' FROM accounts HAVING sum(1000000000 - balance) <> (SELECT coalesce(sum(fee(amount)), 0) FROM payments);
SELECT 'spending follows from payments' FROM spending FULL JOIN (SELECT payer AS account, sum(amount) FROM payments GROUP BY 1) paid USING (account)
 WHERE total IS DISTINCT FROM coalesce(sum, 0) LIMIT 1;
