-- Each account's lowest balance, and its longest pause.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT account_id, min(running), max(pause) FROM (
    SELECT account_id, sum(amount) OVER w AS running, booked - lag(booked) OVER w AS pause FROM postings WHERE booked < '2027-01-31'
    WINDOW w AS (PARTITION BY account_id ORDER BY booked, entry_id, leg)) t GROUP BY 1) r;
