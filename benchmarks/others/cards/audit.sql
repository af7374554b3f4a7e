SELECT DISTINCT 'holds follow from authorizations' FROM accounts
LEFT JOIN (SELECT account AS id, sum(amount) FROM authorizations GROUP BY 1) a USING (id) WHERE held <> coalesce(sum, 0) OR held + available <> 1000000000;
SELECT 'takings add up' WHERE (SELECT sum(total) FROM takings) <> (SELECT sum(amount) FROM authorizations);
