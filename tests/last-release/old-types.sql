-- What 69d893fa ran before it wrote old-types.tar.gz, with `tidepool backup --to archive`.
CREATE TABLE loans (cents bigint);
INSERT INTO loans VALUES (1000);
CREATE FUNCTION due(cents anycompatible, rate anycompatible DEFAULT 0.035) RETURNS anycompatible
    IMMUTABLE LANGUAGE sql AS 'SELECT cents * rate';
CREATE UNIQUE INDEX ON loans (due(cents));
CREATE VIEW shown_dues AS SELECT cents, due(cents) FROM loans;
CREATE MATERIALIZED VIEW dues AS TABLE shown_dues;
CREATE UNIQUE INDEX ON dues (due);
CREATE MATERIALIZED VIEW highest AS SELECT max(due) FROM dues;

CREATE DOMAIN eur AS numeric(12, 2);
CREATE TABLE accounts (id int, amount eur);
INSERT INTO accounts SELECT n, n + 0.25 FROM generate_series(1, 200) n;
CREATE FUNCTION round(eur) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT ceil($1)';
CREATE FUNCTION rounded(x numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN round(x::eur); END';
CREATE FUNCTION third(x anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN x / 3; END';
CREATE INDEX by_built_in ON accounts (round(amount));
CREATE INDEX by_body ON accounts (rounded(amount));
CREATE INDEX by_renamed ON accounts (third(amount));
ALTER TABLE accounts RENAME amount TO "Saldo ""€""";

CREATE VIEW shown (id, balance) AS TABLE accounts;
CREATE FUNCTION fee(amount shown.balance%TYPE) RETURNS shown.balance%TYPE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION split(amount shown.balance%TYPE, OUT half shown.balance%TYPE, OUT n int) LANGUAGE sql AS 'SELECT 1, 1';
CREATE FUNCTION unused(amount shown.balance%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1';

CREATE DATABASE held;
\c held
CREATE TABLE rates AS SELECT 2 AS rate;
CREATE FUNCTION due(cents anycompatible, fee anycompatible DEFAULT 1) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN cents * (SELECT rate FROM public.rates) + fee; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
CREATE TABLE loans AS SELECT 7 AS cents;
CREATE INDEX ON loans (due(cents));
BEGIN; ALTER TABLE rates ADD note text; PREPARE TRANSACTION 'rates';
