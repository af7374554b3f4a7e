-- Funds are checked against open holds, by a driver that writes its values into the text. Every table has an id.
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE holds (id bigserial PRIMARY KEY, account bigint NOT NULL REFERENCES accounts, amount bigint NOT NULL, state text NOT NULL);
CREATE INDEX ON holds (account) WHERE state = 'open';
CREATE TABLE spending (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account bigint NOT NULL, kind text NOT NULL, total bigint NOT NULL, UNIQUE (account, kind));
CREATE TABLE payments (
  id bigserial PRIMARY KEY, reference bigint NOT NULL UNIQUE,
  payer bigint NOT NULL REFERENCES accounts, payee bigint NOT NULL REFERENCES accounts, amount bigint NOT NULL);
CREATE FUNCTION fee(amount bigint) RETURNS bigint LANGUAGE sql AS 'SELECT 10 + amount / 100';

INSERT INTO accounts SELECT n, 1000000000 FROM generate_series(1, :accounts) n;
INSERT INTO holds (account, amount, state) SELECT n, 500, CASE WHEN n % 5 = 0 THEN 'open' ELSE 'released' END FROM generate_series(1, :accounts) n;
INSERT INTO spending (account, kind, total) SELECT n, 'transfer', 0 FROM generate_series(1, :accounts) n;
