-- Each account's last posting.
SELECT count(*), sum(fingerprint(r::text)) FROM (
  SELECT DISTINCT ON (account_id) account_id, booked, amount, narrative FROM postings WHERE booked < '2027-01-31'
  ORDER BY account_id, booked DESC, entry_id DESC, leg) r;
