-- Prints the checks that fail. Weights catch money in the wrong account or entry, without a join that could be slow.
WITH p AS (SELECT sum(amount) AS total, sum(amount * (1 + account_id % 1009)) AS by_account,
                  sum(amount * (1 + entry_id % 1009)) FILTER (WHERE kind <> 'opening') AS by_entry,
                  count(*) FILTER (WHERE kind = 'payment' AND entry_id >= 1000000000000) AS paid,
                  count(*) FILTER (WHERE entry_id >= 1000000000000) AS keyed FROM postings),
a AS (SELECT sum(balance * (1 + id % 1009)) AS balances, sum(held * (1 + id % 1009)) AS held FROM accounts)
SELECT name FROM p, a, LATERAL (VALUES
  ('money is conserved', total = 0),
  ('balances follow from postings', balances = by_account),
  ('every entry adds up to zero', by_entry = 0),
  ('held amounts follow from holds', held = (SELECT coalesce(sum(amount * (1 + account_id % 1009)), 0) FROM holds WHERE NOT released)),
  ('every payment has a key', keyed = 2 * (SELECT count(*) FROM idempotency_keys)),
  ('every payment has a message', paid = 2 * (SELECT count(*) FROM outbox WHERE topic = 'payment'))) c (name, holds)
WHERE holds IS NOT TRUE;
