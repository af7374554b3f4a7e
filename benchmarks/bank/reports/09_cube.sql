-- Turnover by every combination of age, risk and level of identification.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT extract(year FROM age('2027-01-31', born))::int / 10, risk, kyc->>'level', count(*), sum(abs(amount))
  FROM postings p JOIN accounts a ON a.id = p.account_id JOIN customers c ON c.id = a.customer_id
  WHERE booked < '2027-01-31' GROUP BY CUBE (1, 2, 3)) r;
