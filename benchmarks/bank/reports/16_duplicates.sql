-- Debits that may have been booked twice.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT account_id, amount, array_agg(entry_id ORDER BY entry_id) FROM postings
  WHERE amount < 0 AND booked < '2027-01-31' AND narrative ~ '^Ref [0-9]' GROUP BY 1, 2 HAVING count(*) > 1 OR amount < -999) r;
