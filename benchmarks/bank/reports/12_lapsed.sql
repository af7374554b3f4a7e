-- Accounts that used a card in the first half of the year, and not in the second.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT account_id FROM postings WHERE kind = 'card' AND booked < '2026-08-01'
  EXCEPT SELECT account_id FROM postings WHERE kind = 'card' AND booked BETWEEN '2026-08-01' AND '2027-01-30') r;
