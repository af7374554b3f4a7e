-- More stored forms, in the fixtures since 26ad91b. more-questions.sql asks about them.
CREATE EXTENSION hstore;
CREATE EXTENSION pg_trgm;
CREATE SCHEMA more;
SET search_path = more, public;
CREATE COLLATION german (provider = icu, locale = 'de');
CREATE TYPE floats AS RANGE (subtype = float8);
CREATE SEQUENCE tickets START 40 INCREMENT 2 CACHE 10;
CREATE TABLE kinds (
    id serial PRIMARY KEY, small smallint, single real, double float8, exact numeric, flag bool, bytes bytea, padded char(4),
    day date, hour time, zoned timetz, stamp timestamp, instant timestamptz, span interval, uid uuid, host inet, bits varbit,
    doc json, pairs hstore, words tsvector, grid int[], band floats, name text COLLATE german, long text
);
INSERT INTO kinds VALUES (
    DEFAULT, -2, 1.5, 1e-300, 12345678901234567890.123456789, true, '\x00ff', 'ab', '2027-01-31', '09:30', '09:30+02',
    '2027-01-31 09:30:00.5', '2027-01-31 09:30+00', '1 mon 2 days 3 s', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '10.0.0.0/8', B'101',
    '{"b": 1,  "a": 2}', 'k=>v', 'fat:1 cat:2', '{{1,2},{3,NULL}}', '[0.5,2)', 'Ärger', repeat('0123456789', 30000)
);
INSERT INTO kinds (name, exact) SELECT 'name ' || n, n / 8.0 FROM generate_series(1, 300) n;
CREATE FUNCTION reversed(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN reverse($1); END $$;
CREATE UNIQUE INDEX by_function ON kinds (reversed(name));
CREATE INDEX by_name ON kinds (name DESC NULLS LAST) INCLUDE (exact);
CREATE INDEX by_trigram ON kinds USING gin (name gin_trgm_ops);
DELETE FROM kinds WHERE id % 10 = 0;
ALTER TABLE kinds DROP small;
COMMENT ON TABLE kinds IS 'one of each';
CREATE TABLE seats (place int UNIQUE DEFERRABLE INITIALLY DEFERRED, kind int REFERENCES kinds ON DELETE CASCADE);
CREATE TABLE boxes (label text) INHERITS (seats);
INSERT INTO seats VALUES (1, 1), (2, 2);
INSERT INTO boxes VALUES (3, 3, 'royal');
CREATE TABLE spread (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED) PARTITION BY HASH (id);
CREATE TABLE spread_0 PARTITION OF spread FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE spread_1 PARTITION OF spread FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO spread SELECT generate_series(1, 50);
CREATE PROCEDURE swap() LANGUAGE sql AS $$ UPDATE ONLY more.seats SET place = 3 - place $$;
CREATE VIEW cheap AS SELECT * FROM ONLY seats WHERE place < 3 WITH CHECK OPTION;
CREATE AGGREGATE product (numeric) (sfunc = numeric_mul, stype = numeric);
ALTER DEFAULT PRIVILEGES IN SCHEMA more GRANT SELECT ON TABLES TO teller;
ALTER ROLE teller SET statement_timeout = '9s';
ANALYZE kinds;

-- The load. Each transfer moves money between two tills, and adds to a hot total.
CREATE TABLE tills (id int PRIMARY KEY, balance bigint CHECK (balance > -1000000));
INSERT INTO tills SELECT n, 0 FROM generate_series(0, 50) n;
CREATE TABLE transfers (id int PRIMARY KEY, source int, target int);
CREATE INDEX ON transfers (source, id);
CREATE FUNCTION transfer(n int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    UPDATE more.tills SET balance = balance + 1 WHERE id = 0;
    UPDATE more.tills SET balance = balance - 3 WHERE id = 1 + n % 25;
    UPDATE more.tills SET balance = balance + 2 WHERE id = 26 + n % 23;
    INSERT INTO more.transfers VALUES (n, 1 + n % 25, 26 + n % 23);
    RETURN n;
END $$;
