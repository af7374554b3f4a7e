WITH entry AS (INSERT INTO entries (tenant, reference) VALUES (1, :request) RETURNING id)
INSERT INTO lines (entry, tenant, account, side, amount)
SELECT entry.id, 1, account, side, :amount FROM entry, unnest(ARRAY[:src, :dst]::bigint[], ARRAY['D', 'C']) legs (account, side) ORDER BY account
RETURNING entry;
