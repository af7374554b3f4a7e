-- The ten customers of each region with the most credits.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT * FROM (SELECT b.region, c.id, c.name, sum(p.amount), rank() OVER (PARTITION BY b.region ORDER BY sum(p.amount) DESC) AS place
  FROM postings p JOIN accounts a ON a.id = p.account_id JOIN customers c ON c.id = a.customer_id JOIN branches b ON b.id = a.branch_id
  WHERE p.amount > 0 AND booked < '2027-01-31' GROUP BY 1, 2) t WHERE place <= 10) r;
