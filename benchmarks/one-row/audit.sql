SELECT 'the hot row counts every transaction' FROM hot WHERE version <> (SELECT count(*) FROM records);
SELECT 'no account paid more than its records say' FROM accounts a
    LEFT JOIN (SELECT account, count(*) FROM records GROUP BY 1) r ON r.account = a.id
    HAVING bool_or(1000000000 - a.balance > coalesce(r.count, 0));
