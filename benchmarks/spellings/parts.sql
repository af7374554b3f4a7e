-- One statement, with an UPDATE for each account.
WITH posted AS (INSERT INTO transfers (request, src, dst, amount, fee) VALUES (md5(:request)::uuid, :src, :dst, :amount, :fee) RETURNING id),
low AS (UPDATE accounts SET balance = balance + :low_gain, version = version + 1 WHERE id = :low RETURNING id, version, :low_gain::numeric AS gain, balance),
high AS (UPDATE accounts SET balance = balance + :high_gain, version = version + 1 WHERE id = :high RETURNING id, version, :high_gain::numeric, balance),
fee AS (UPDATE accounts SET balance = balance + :fee, version = version + 1 WHERE id = :fee_account AND :fee > 0 RETURNING id, version, :fee::numeric, balance)
INSERT INTO entries SELECT leg.id, version, posted.id, gain, balance FROM posted, (TABLE low UNION ALL TABLE high UNION ALL TABLE fee) leg;
