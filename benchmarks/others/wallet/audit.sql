SELECT DISTINCT 'balances follow from payments' FROM wallets
LEFT JOIN (SELECT id, sum(cents) AS gained FROM (SELECT payee_id, cents FROM payments UNION ALL SELECT payer_id, -cents FROM payments) legs (id, cents) GROUP BY id) g USING (id)
WHERE cents <> 1000000000 + coalesce(gained, 0);
SELECT 'every change has its version' WHERE (SELECT count(*) FROM versions) <> (SELECT 2 * count(*) FROM payments WHERE state = 'settled');
