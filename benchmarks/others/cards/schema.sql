-- A card issuer, which reads much before it approves.
CREATE TABLE programs (id int PRIMARY KEY, daily_limit numeric(14,2) NOT NULL, blocked_categories int[] NOT NULL);
CREATE TABLE accounts (id bigint PRIMARY KEY, program int NOT NULL REFERENCES programs, available numeric(14,2) NOT NULL, held numeric(14,2) NOT NULL DEFAULT 0);
CREATE TABLE cards (token text PRIMARY KEY, account bigint NOT NULL REFERENCES accounts, status text NOT NULL DEFAULT 'active', expires date NOT NULL DEFAULT '2099-01-01');
CREATE TABLE merchants (id bigint PRIMARY KEY, name text NOT NULL, category int NOT NULL);
CREATE TABLE authorizations (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account bigint NOT NULL REFERENCES accounts, merchant bigint NOT NULL REFERENCES merchants,
  reference bigint NOT NULL, amount numeric(14,2) NOT NULL, at timestamptz NOT NULL DEFAULT clock_timestamp(), UNIQUE (merchant, reference));
CREATE INDEX ON authorizations (account, at DESC);
CREATE TABLE takings (merchant bigint, day date, total numeric NOT NULL, sales int NOT NULL, PRIMARY KEY (merchant, day));

INSERT INTO programs SELECT n, 100000000, '{7995, 6051}' FROM generate_series(0, 4) n;
INSERT INTO accounts SELECT n, n % 5, 1000000000 FROM generate_series(1, :accounts) n;
INSERT INTO cards SELECT md5(n::text), n FROM generate_series(1, :accounts) n;
INSERT INTO merchants SELECT n, 'Shop ' || n, 5000 + n % 900 FROM generate_series(1, :accounts) n;
