-- A payment service with :rows transfers and as many postings. Nothing is random.
-- Account 1 receives a fifth of all transfers, and low ids send more than high ones. Only recent transfers are pending.
DROP SCHEMA IF EXISTS queries CASCADE;
CREATE SCHEMA queries;
SELECT :rows / 10 AS accounts, :rows / 20 AS customers \gset
CREATE TABLE branches (id int PRIMARY KEY, parent int, name text NOT NULL, region text NOT NULL);
CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, email varchar(80) NOT NULL, country char(2) NOT NULL, deleted_at timestamptz);
CREATE TABLE accounts (
  id bigint PRIMARY KEY, iban varchar(34) NOT NULL UNIQUE, customer_id bigint NOT NULL, branch_id int NOT NULL,
  currency text NOT NULL, status text NOT NULL, balance numeric(18,2) NOT NULL, version int NOT NULL DEFAULT 0);
CREATE TABLE transfers (
  id bigint PRIMARY KEY, reference uuid NOT NULL, source bigint NOT NULL, target bigint NOT NULL, amount numeric(18,2) NOT NULL,
  status text NOT NULL, created_at timestamptz NOT NULL, reverses bigint, metadata jsonb);
CREATE TABLE postings (
  id bigint, booked date, account_id bigint NOT NULL, transfer_id bigint NOT NULL, amount numeric(18,2) NOT NULL, kind text NOT NULL,
  PRIMARY KEY (id, booked)) PARTITION BY RANGE (booked);
SELECT format('CREATE TABLE postings_%s PARTITION OF postings FOR VALUES FROM (%L) TO (%L)',
              to_char(m, 'YYYY_MM'), m::date, (m + interval '1 month')::date)
FROM generate_series(timestamp '2026-01-01', '2027-01-01', '1 month') m \gexec
CREATE TABLE rates (currency text, day date, rate numeric NOT NULL, PRIMARY KEY (currency, day));
CREATE TABLE watchlist (customer_id int PRIMARY KEY, reason text NOT NULL);
CREATE TABLE daily_limits (tenant int, account_id bigint, spent numeric NOT NULL, PRIMARY KEY (tenant, account_id));

INSERT INTO branches SELECT i, nullif(i / 4, 0), 'Branch ' || i, 'Region ' || i % 8 FROM generate_series(1, 200) i;
INSERT INTO customers SELECT i, initcap(left(md5(i::text), 10)), 'C' || i || '@example.com', (ARRAY['DE','DE','DE','AT','FR','NL','CH'])[1 + i % 7],
  CASE WHEN i % 50 = 0 THEN timestamptz '2026-06-01' END FROM generate_series(1, :customers) i;
INSERT INTO accounts SELECT i, 'DE' || lpad((i * 7919 % 1000003)::text, 7, '0') || i, 1 + i * 7 % :customers, 1 + i * 13 % 200,
  (ARRAY['EUR','EUR','EUR','USD','CHF'])[1 + i % 5], CASE WHEN i % 997 = 0 THEN 'frozen' ELSE 'open' END, i * 104729 % 1000003 / 10.0
FROM generate_series(1::bigint, :accounts) i;
INSERT INTO transfers SELECT i, md5(i::text)::uuid, 1 + (i * 48271 % 1000003) * (i * 48271 % 1000003) / 1000003 * :accounts / 1000003,
  CASE WHEN i % 5 = 0 THEN 1 ELSE 1 + i * 104729 % 999983 % :accounts END, (100 + i * 16807 % 99991) / 100.0,
  CASE WHEN i > :rows - 600 AND i % 3 = 0 THEN 'pending' WHEN i % 101 = 0 THEN 'failed' ELSE 'settled' END,
  timestamptz '2026-01-01' + (i - 1) * 31536000 / :rows * interval '1 second', CASE WHEN i % 1000 = 0 THEN i - 500 END,
  CASE WHEN i % 10 = 0 THEN jsonb_build_object('order', i / 10, 'channel', 'web') END
FROM generate_series(1::bigint, :rows) i;
INSERT INTO postings SELECT id - 2 + leg, created_at::date, CASE leg WHEN 1 THEN source ELSE target END, id, (leg * 2 - 3) * amount,
  (ARRAY['card','payment','debit','cash'])[1 + id % 7 % 4]
FROM transfers, generate_series(1, 2) leg WHERE id % 2 = 0;
INSERT INTO rates SELECT c, date '2026-01-01' + d, 1 + d % 17 / 100.0 FROM unnest(ARRAY['EUR','USD','CHF']) c, generate_series(0, 364) d WHERE d % 7 < 5;
INSERT INTO watchlist SELECT i * (:customers / 50), 'sanctions' FROM generate_series(1, 50) i;
INSERT INTO daily_limits SELECT id % 4, id, 0 FROM accounts;

CREATE UNIQUE INDEX ON customers (lower(email));
CREATE INDEX ON customers (name text_pattern_ops);
CREATE INDEX ON accounts (customer_id);
CREATE UNIQUE INDEX ON transfers (reference);
CREATE INDEX ON transfers (source, created_at);
CREATE INDEX ON transfers (target, created_at);
CREATE INDEX ON transfers (created_at);
CREATE INDEX ON transfers (id) WHERE status = 'pending';
CREATE INDEX ON transfers (reverses) WHERE reverses IS NOT NULL;
CREATE INDEX ON transfers USING gin (metadata);
CREATE INDEX ON postings (account_id, booked);
CREATE INDEX ON postings (transfer_id);

CREATE VIEW balances AS SELECT account_id, sum(amount) AS total, count(*) AS lines FROM postings GROUP BY account_id;
CREATE VIEW running AS SELECT *, sum(amount) OVER (PARTITION BY account_id ORDER BY booked, id) AS total FROM postings;
CREATE VIEW movements AS
  SELECT id, source AS account_id, -amount AS amount, created_at FROM transfers UNION ALL SELECT id, target, amount, created_at FROM transfers;
CREATE VIEW transfer_details AS
  SELECT t.*, s.iban AS source_iban, d.iban AS target_iban, c.name AS sender
  FROM transfers t LEFT JOIN accounts s ON s.id = t.source LEFT JOIN accounts d ON d.id = t.target LEFT JOIN customers c ON c.id = s.customer_id;
CREATE VIEW owned_accounts AS SELECT a.*, c.name, c.country FROM accounts a JOIN customers c ON c.id = a.customer_id;
CREATE FUNCTION balance_of(bigint, date) RETURNS numeric LANGUAGE sql STABLE
  AS 'SELECT coalesce(sum(amount), 0) FROM postings WHERE account_id = $1 AND booked <= $2';
CREATE FUNCTION sent_by(bigint) RETURNS SETOF transfers LANGUAGE sql STABLE AS 'SELECT * FROM transfers WHERE source = $1';
VACUUM ANALYZE;
