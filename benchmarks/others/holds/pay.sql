BEGIN;
SELECT id, balance - (SELECT coalesce(sum(amount), 0) FROM holds WHERE account = :src AND state = 'open') FROM accounts WHERE id IN (:low, :high) ORDER BY id FOR NO KEY UPDATE;
UPDATE accounts SET balance = balance - :amount - fee(:amount) WHERE id = :src;
UPDATE accounts SET balance = balance + :amount WHERE id = :dst;
INSERT INTO spending AS s (account, kind, total) VALUES (:src, 'transfer', :amount) ON CONFLICT (account, kind) DO UPDATE SET total = s.total + excluded.total RETURNING total;
INSERT INTO payments (reference, payer, payee, amount) VALUES (:request, :src, :dst, :amount) RETURNING id;
COMMIT;
