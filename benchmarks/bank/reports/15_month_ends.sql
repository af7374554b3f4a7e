-- The deposits at the end of each month.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT m::date, sum(amount) FROM generate_series(timestamp '2026-03-01', '2027-01-01', '1 month') m
  JOIN postings p ON p.booked < m::date WHERE gl_code = 2000 GROUP BY 1) r;
