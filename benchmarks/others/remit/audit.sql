SELECT DISTINCT 'balances follow from orders' FROM accounts
LEFT JOIN (SELECT number, sum(amount) FROM (SELECT creditor, received FROM orders UNION ALL SELECT debtor, -sent FROM orders) legs (number, amount) GROUP BY 1) g USING (number)
WHERE balance <> 1000000000 + coalesce(sum, 0);
