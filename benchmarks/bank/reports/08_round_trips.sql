-- Credits that left again within three days.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT i.account_id, count(*) FROM postings i WHERE i.amount > 800 AND i.booked < '2027-01-20' AND EXISTS (
    SELECT FROM postings o WHERE o.account_id = i.account_id AND o.amount < -800 AND o.booked BETWEEN i.booked AND i.booked + 3) GROUP BY 1) r;
