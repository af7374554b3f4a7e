BEGIN;
SELECT a.id AS account, p.daily_limit::bigint AS daily_limit
  FROM cards c JOIN accounts a ON a.id = c.account JOIN programs p ON p.id = a.program, merchants m
 WHERE c.token = md5(:src) AND c.status = 'active' AND c.expires > current_date AND m.id = :dst AND m.category <> ALL (p.blocked_categories)
   FOR UPDATE OF a \gset
SELECT count(*), coalesce(sum(amount), 0) FROM authorizations WHERE account = :account AND at > now() - interval '1 day';
UPDATE accounts SET available = available - :amount, held = held + :amount WHERE id = :account AND available >= :amount RETURNING available;
INSERT INTO authorizations (account, merchant, reference, amount) VALUES (:account, :dst, :request, :amount) RETURNING id, at;
INSERT INTO takings AS t VALUES (:dst, current_date, :amount, 1)
    ON CONFLICT (merchant, day) DO UPDATE SET total = t.total + excluded.total, sales = t.sales + 1;
COMMIT;
