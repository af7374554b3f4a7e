-- What 69d893fa ran before it wrote old-names.tar.gz, with `tidepool backup --to archive`.
CREATE DOMAIN code AS text COLLATE "C";
CREATE FUNCTION folded(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN lower((s COLLATE "de-x-icu")::public.code); END';
CREATE TABLE spelled AS SELECT 'Ä' AS s;
CREATE TABLE called AS TABLE spelled;
CREATE UNIQUE INDEX ON spelled (lower((s COLLATE "de-x-icu")::code));
CREATE UNIQUE INDEX ON called (folded(s));

CREATE FUNCTION joined() RETURNS text BEGIN ATOMIC SELECT tableoid::regclass::text FROM spelled JOIN called USING (s); END;
CREATE FUNCTION crossed() RETURNS SETOF text STABLE BEGIN ATOMIC SELECT tableoid::regclass::text FROM spelled, called; END;
