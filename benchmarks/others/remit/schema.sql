-- Remittances between currencies, under REPEATABLE READ, from a driver that prepares nothing.
CREATE TABLE rates (base char(3), quote char(3), valid_from timestamptz, rate numeric(18,8) NOT NULL, PRIMARY KEY (base, quote, valid_from));
CREATE TABLE sanctions (customer bigint PRIMARY KEY);
CREATE TABLE accounts (number varchar(20) PRIMARY KEY, customer bigint NOT NULL, currency char(3) NOT NULL, balance numeric(18,2) NOT NULL, last_used timestamptz);
CREATE TABLE orders (
  id bigserial, placed timestamptz NOT NULL DEFAULT now(), debtor varchar(20) NOT NULL, creditor varchar(20) NOT NULL,
  sent numeric(18,2) NOT NULL, received numeric(18,2) NOT NULL, PRIMARY KEY (debtor, id)) PARTITION BY HASH (debtor);
SELECT format('CREATE TABLE orders_%s PARTITION OF orders FOR VALUES WITH (MODULUS 8, REMAINDER %s)', n, n) FROM generate_series(0, 7) n \gexec
CREATE INDEX ON orders (placed);

INSERT INTO rates SELECT b, q, now() - n * interval '1 hour', CASE WHEN b = q THEN 1 ELSE 1.1 + n / 1000.0 END
  FROM unnest('{EUR,USD,GBP}'::text[]) b, unnest('{EUR,USD,GBP}'::text[]) q, generate_series(1, 200) n;
INSERT INTO sanctions SELECT -n FROM generate_series(1, 2000) n;
INSERT INTO accounts SELECT 'AC' || n, n, ('{EUR,USD,GBP}'::text[])[1 + n % 3], 1000000000 FROM generate_series(1, :accounts) n;
