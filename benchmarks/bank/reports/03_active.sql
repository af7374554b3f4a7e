-- Active accounts and entries by month.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT date_trunc('month', booked), kind, count(DISTINCT account_id), count(DISTINCT entry_id), avg(abs(amount))
  FROM postings WHERE booked < '2027-01-31' GROUP BY 1, 2) r;
