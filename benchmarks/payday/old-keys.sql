-- An idempotency key for each old transfer. They are made in order, and spread as evenly as random ones.
SELECT format($$INSERT INTO transfer_requests
    SELECT (lpad(to_hex(n * 4294967295 / %s), 8, '0') || left(md5(n::text), 24))::uuid
    FROM generate_series(%s::bigint, %s) n$$, :history, start, least(start + 49999, last))
FROM (VALUES ((:first - 1)::bigint * :history / :accounts + 1, :last::bigint * :history / :accounts)) part (first, last),
    generate_series(first, last, 50000) start \gexec
