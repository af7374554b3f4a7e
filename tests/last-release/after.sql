-- Once the standby follows.
INSERT INTO bank.entries SELECT date '2026-12-01' + n, n, n / 4.0 FROM generate_series(1, 60) n;
UPDATE bank.accounts SET visits = visits + 1 WHERE id = 1;
ALTER TABLE bank.accounts ADD memo text DEFAULT 'none';
SET tidepool.transaction_memory = '16kB';
UPDATE bank.accounts SET state = 'frozen' WHERE id % 3 = 0;
SELECT txid_current();
-- This one never ends, and leaves its intents.
BEGIN;
UPDATE bank.accounts SET balance = 0;
