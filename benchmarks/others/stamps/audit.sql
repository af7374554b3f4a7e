SELECT 'balances follow from entries' FROM accounts LEFT JOIN (SELECT account AS id, sum(amount) FROM entries GROUP BY 1) moved USING (id)
 WHERE balance <> 1000000000 + coalesce(sum, 0) LIMIT 1;
SELECT 'each transfer has two entries that cancel' FROM entries HAVING sum(amount) <> 0 OR count(*) <> 2 * (SELECT count(*) FROM transfers);
