-- Deciles of all credits.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT decile, min(amount), max(amount), count(*) FROM (
    SELECT amount, ntile(10) OVER (ORDER BY amount) AS decile FROM postings WHERE amount > 0 AND booked < '2027-01-31') t GROUP BY 1) r;
