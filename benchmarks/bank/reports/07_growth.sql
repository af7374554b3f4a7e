-- Accounts whose spending has doubled from one month to the next.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  WITH monthly AS (SELECT account_id, date_trunc('month', booked)::date AS month, -sum(amount) AS spent
                   FROM postings WHERE amount < 0 AND booked < '2027-01-31' GROUP BY 1, 2)
  SELECT b.month, count(*), sum(b.spent) FROM monthly a JOIN monthly b ON b.account_id = a.account_id AND b.month = (a.month + interval '1 month')::date
  WHERE b.spent > 2 * a.spent AND b.spent > (SELECT avg(spent) FROM monthly) GROUP BY 1) r;
