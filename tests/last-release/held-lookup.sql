-- What 69d893fa ran before it wrote held-lookup.tar.gz, with `tidepool backup --to archive`.
CREATE DOMAIN eur AS numeric(12, 2);
CREATE TABLE units AS SELECT 'EUR' AS suffix;
CREATE FUNCTION label(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::text || (TABLE public.units); END';
CREATE TABLE payments AS SELECT 1::eur AS amount;
CREATE UNIQUE INDEX ON payments (label(amount));
BEGIN; TRUNCATE units; INSERT INTO units VALUES ('EUR'); PREPARE TRANSACTION 'reload';
