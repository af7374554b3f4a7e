-- What 69d893fa ran before it wrote old-texts.tar.gz, with `tidepool backup --to archive`.
CREATE DOMAIN eur AS numeric(12, 2);
CREATE TABLE t AS SELECT 1::eur AS e, 1.0 AS n, date '2020-01-02' AS day;
CREATE FUNCTION k(eur) RETURNS int RETURN 1;
CREATE FUNCTION k(float8) RETURNS int RETURN 2;
CREATE VIEW called AS SELECT k(e) AS a, k(n) AS b FROM t;
CREATE TABLE u AS TABLE t;
CREATE VIEW joined AS SELECT tableoid::regclass AS source FROM t JOIN u USING (n);
CREATE FUNCTION crossed() RETURNS text BEGIN ATOMIC SELECT tableoid::regclass::text FROM u "U", t; END;

CREATE TABLE quoted AS TABLE t;
CREATE UNIQUE INDEX ON quoted (quote_literal(day));

SET datestyle = German;
CREATE FUNCTION shown(date) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT $1::text); END';
CREATE TABLE styled AS TABLE t;
CREATE UNIQUE INDEX ON styled (shown(day));

CREATE SCHEMA app;
CREATE FUNCTION parts() RETURNS int IMMUTABLE RETURN 2;
SET search_path = app, public;
CREATE FUNCTION parts() RETURNS int IMMUTABLE RETURN 3;
CREATE FUNCTION public.share(numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT $1 / parts()); END';
CREATE TABLE public.shadowed AS TABLE t;
CREATE UNIQUE INDEX ON shadowed (share(n));
