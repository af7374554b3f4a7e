-- The accounts are upserted, as in ledgers that create one when it is first used.
WITH posted AS (INSERT INTO transfers (request, src, dst, amount, fee) VALUES (md5(:request)::uuid, :src, :dst, :amount, :fee) RETURNING id),
leg (account, gain) AS (VALUES (:low::bigint, :low_gain::numeric), (:high, :high_gain), (:fee_account, :fee)),
after AS (INSERT INTO accounts (id, number, balance) SELECT account, md5(account::text), 1000000 + gain FROM leg WHERE gain <> 0
          ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance - 1000000, version = accounts.version + 1
          RETURNING id, version, balance)
INSERT INTO entries SELECT account, version, posted.id, gain, balance FROM posted, after JOIN leg ON account = after.id;
