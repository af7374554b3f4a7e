SELECT w.id AS payer_id FROM wallets w JOIN users u ON u.id = w.user_id
 WHERE u.id = md5(:src::text)::uuid AND u.deleted_at IS NULL AND w.currency = 'EUR' LIMIT 1 \gset
SELECT w.id AS payee_id FROM wallets w JOIN users u ON u.id = w.user_id
 WHERE u.email = :dst::text || '@example.com' AND u.deleted_at IS NULL AND w.currency = 'EUR' LIMIT 1 \gset
BEGIN;
SELECT 1 AS one FROM payments WHERE token = :request LIMIT 1;
SELECT * FROM wallets WHERE id IN (:payer_id, :payee_id) ORDER BY id FOR UPDATE;
SAVEPOINT nested;
INSERT INTO payments (token, payer_id, payee_id, cents, state, metadata)
VALUES (:request, :payer_id, :payee_id, :amount, 'pending', '{"channel": "app", "note": "thanks"}') RETURNING id AS payment \gset
RELEASE SAVEPOINT nested;
UPDATE wallets SET cents = coalesce(cents, 0) - :amount, lock_version = coalesce(lock_version, 0) + 1 WHERE id = :payer_id;
UPDATE wallets SET cents = coalesce(cents, 0) + :amount, lock_version = coalesce(lock_version, 0) + 1 WHERE id = :payee_id;
UPDATE payments SET state = 'settled' WHERE id = :payment;
COMMIT;
