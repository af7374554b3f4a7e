-- The three largest debits of each business account.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT a.id, l.amount FROM accounts a, LATERAL (
    SELECT amount FROM postings p WHERE p.account_id = a.id AND booked < '2027-01-31' ORDER BY amount LIMIT 3) l WHERE a.product_id = 3) r;
