-- A line for each customer.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT c.id, (SELECT string_agg(iban, ',' ORDER BY iban) FROM accounts a WHERE a.customer_id = c.id),
    (SELECT max(booked) FROM postings p JOIN accounts a ON a.id = p.account_id WHERE a.customer_id = c.id AND booked < '2027-01-31')
  FROM customers c WHERE country <> 'DE') r;
