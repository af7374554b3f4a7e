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
