-- December's postings that are far above their account's average.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT entry_id, leg FROM postings p WHERE booked BETWEEN '2026-12-01' AND '2026-12-31' AND amount > 1.8 * (
    SELECT avg(abs(amount)) FROM postings o WHERE o.account_id = p.account_id AND kind <> 'opening' AND booked < '2027-01-31')) r;
