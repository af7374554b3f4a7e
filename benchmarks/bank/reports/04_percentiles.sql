-- The spread of amounts.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT kind, channel, percentile_disc(0.5) WITHIN GROUP (ORDER BY abs(amount)), stddev(amount)
  FROM postings WHERE booked < '2027-01-31' GROUP BY 1, 2) r;
