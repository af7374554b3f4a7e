SELECT DISTINCT 'balances follow from lines' FROM balances
LEFT JOIN (SELECT account, sum(amount) FILTER (WHERE side = 'D') AS d, sum(amount) FILTER (WHERE side = 'C') AS c FROM lines GROUP BY 1) l USING (account)
WHERE debits <> coalesce(d, 0) OR credits <> coalesce(c, 0);
