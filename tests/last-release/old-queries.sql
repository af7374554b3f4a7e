-- What 69d893fa ran before it wrote old-queries.tar.gz, with `tidepool backup --to archive`.
CREATE DOMAIN eur AS numeric(12, 2);
CREATE FUNCTION typed(x eur) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN right(pg_typeof(x)::text, 3) || x; END';
CREATE FUNCTION counted(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'DECLARE n int; BEGIN x := (SELECT x); GET DIAGNOSTICS n = ROW_COUNT; RETURN x + n; END';
CREATE FUNCTION summed(x int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT sum(g) OVER () FROM (SELECT g FROM generate_series(1, x) g ORDER BY g DESC) q LIMIT 1); END';
CREATE TABLE typed AS SELECT 7 AS n;
CREATE TABLE counted AS TABLE typed;
CREATE TABLE summed AS TABLE typed;
CREATE UNIQUE INDEX ON typed (typed(n));
CREATE UNIQUE INDEX ON counted (counted(n));
CREATE UNIQUE INDEX ON summed (summed(n));

CREATE TABLE days AS SELECT date '2021-01-01' + n AS day FROM generate_series(1, 200) n;
CREATE INDEX by_spelling ON days (quote_literal(day));
CREATE TABLE labels (day date, label text GENERATED ALWAYS AS (quote_nullable(day)) STORED);
