-- What 69d893fa ran before it wrote sound-calls.tar.gz, with `tidepool backup --to archive`.
CREATE DOMAIN iban AS text;
CREATE FUNCTION tidy(t iban) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(t)';
CREATE TABLE payees (account iban);
CREATE UNIQUE INDEX ON payees (tidy(account));
INSERT INTO payees VALUES ('de1');

SET timezone = 'Europe/Berlin';
CREATE DOMAIN cents AS bigint;
CREATE FUNCTION booking_day(t anyelement) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN t::date; END';
CREATE TABLE postings (id int, at timestamptz, amount cents);
INSERT INTO postings SELECT n, timestamptz '2020-01-01 00:30' + n * interval '1 day', n FROM generate_series(1, 200) n;
CREATE INDEX by_day ON postings (booking_day(at));

-- These do have a domain in reach.
CREATE FUNCTION tagged(x anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN replace(pg_typeof(x)::text, 'public.', '') || ' ' || x; END$$;
CREATE FUNCTION tagged_inside(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.tagged(n::public.cents); END';
CREATE INDEX by_column ON postings (tagged(amount));
CREATE INDEX by_cast ON postings (tagged(id::cents));
CREATE INDEX by_body ON postings (tagged_inside(id));
