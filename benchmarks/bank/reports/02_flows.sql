-- Money between countries.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT cf.country, ct.country, count(*), sum(t.amount)
  FROM postings f JOIN postings t ON t.entry_id = f.entry_id AND t.leg = 2
  JOIN accounts af ON af.id = f.account_id JOIN customers cf ON cf.id = af.customer_id
  JOIN accounts at ON at.id = t.account_id JOIN customers ct ON ct.id = at.customer_id
  WHERE f.leg = 1 AND f.booked < '2027-01-31' GROUP BY 1, 2) r;
