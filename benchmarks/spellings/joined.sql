-- One UPDATE, joined to the legs of the transfer.
WITH posted AS (INSERT INTO transfers (request, src, dst, amount, fee) VALUES (md5(:request)::uuid, :src, :dst, :amount, :fee) RETURNING id),
after AS (UPDATE accounts SET balance = balance + gain, version = version + 1
          FROM (VALUES (:low::bigint, :low_gain::numeric), (:high, :high_gain), (:fee_account, :fee)) leg (account, gain)
          WHERE id = account AND gain <> 0 RETURNING account, version, gain, balance)
INSERT INTO entries SELECT account, version, posted.id, gain, balance FROM posted, after;
