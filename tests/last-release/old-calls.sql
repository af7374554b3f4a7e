-- What 69d893fa ran before it wrote old-calls.tar.gz, with `tidepool backup --to archive`.
CREATE FUNCTION due(c anycompatible, rate anycompatible DEFAULT 1.035) RETURNS anycompatible IMMUTABLE LANGUAGE sql AS 'SELECT c * rate';
CREATE FUNCTION owed(c bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.due(c); END';
CREATE TABLE loans (id int PRIMARY KEY, cents bigint);
CREATE FUNCTION fee(cents bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'DECLARE fee public.loans := ROW(0, cents + 35); BEGIN RETURN fee.cents; END';
INSERT INTO loans SELECT n, n * 1000 FROM generate_series(1, 200) n;
CREATE UNIQUE INDEX by_fee ON loans (fee(cents));
CREATE INDEX by_owed ON loans (owed(cents));
CREATE TABLE bills (cents bigint, total bigint GENERATED ALWAYS AS (due(cents)) STORED);
INSERT INTO bills VALUES (7000);
CREATE TABLE bands (cents bigint) PARTITION BY RANGE (owed(cents));
CREATE TABLE low PARTITION OF bands FOR VALUES FROM (0) TO (7100);
CREATE TABLE high PARTITION OF bands DEFAULT;
INSERT INTO bands VALUES (7000), (9000);

CREATE ROLE ledger;
CREATE DATABASE paths;
\c paths
ALTER ROLE ledger SET search_path = core;
CREATE SCHEMA core AUTHORIZATION ledger;
SET search_path = core;
CREATE FUNCTION rounded(x anyelement, unused anyelement DEFAULT 1.0) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT round(x, 2)';
CREATE FUNCTION fee(amount numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN rounded(amount / 100); END';
CREATE TABLE by_role AS SELECT generate_series(1, 200)::numeric AS amount;
CREATE TABLE by_client AS TABLE by_role;
CREATE UNIQUE INDEX ON by_role (fee(amount));
CREATE UNIQUE INDEX ON by_client (fee(amount));
ALTER TABLE by_role OWNER TO ledger;

CREATE DATABASE held;
\c held
CREATE FUNCTION due(c anycompatible, rate anycompatible DEFAULT 1.035) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT c * rate';
CREATE TABLE loans (cents bigint);
CREATE INDEX by_due ON loans (due(cents));
BEGIN; INSERT INTO loans VALUES (7000); PREPARE TRANSACTION 'loan';
