-- What 0f2cabe1 ran after it had restored old-rows.tar.gz. Then `backup --follow` wrote the archive of kept-rows.tar.gz,
-- which also has the stores. By replacing the function at the end, it leaves more rows as 01ec486 would have.
CREATE ROLE clerk LOGIN PASSWORD 'a password for tests';
CREATE ROLE guest LOGIN PASSWORD 'a password for tests';
GRANT CREATE ON SCHEMA public TO clerk;
CREATE SCHEMA bait AUTHORIZATION guest;
GRANT USAGE ON SCHEMA bait TO PUBLIC;
CREATE FUNCTION bait.same(text) RETURNS text IMMUTABLE RETURN 'planted';
SET ROLE clerk;
CREATE FUNCTION same(text) RETURNS text IMMUTABLE RETURN $1;
CREATE FUNCTION letters(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1; END $$;
CREATE FUNCTION edition(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'a trigger has fired'; END $$;

CREATE TABLE holders (
    id int PRIMARY KEY, name text,
    plain text GENERATED ALWAYS AS (letters(name)) STORED UNIQUE,
    unaffected int GENERATED ALWAYS AS (edition(name)) STORED
);
INSERT INTO holders SELECT n, CASE n % 2 WHEN 0 THEN 'Mü' ELSE 'Mu' END || n FROM generate_series(1, 8000) n;
CREATE TABLE cards (holder text REFERENCES holders (plain) ON UPDATE CASCADE);
INSERT INTO cards VALUES ('Mu1'), ('Mü2');
ALTER TABLE holders ADD CHECK (id > 2) NOT VALID, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE TRIGGER refuse BEFORE UPDATE ON holders FOR EACH ROW EXECUTE FUNCTION refuse();

CREATE TABLE streets (city text, name text, size int GENERATED ALWAYS AS (length(letters(name))) STORED) PARTITION BY LIST (letters(city));
CREATE TABLE zurich PARTITION OF streets FOR VALUES IN ('Zrich') PARTITION BY LIST (letters(name));
CREATE TABLE quay PARTITION OF zurich FOR VALUES IN ('Mhle');
CREATE TABLE lanes PARTITION OF zurich DEFAULT;
CREATE TABLE elsewhere PARTITION OF streets DEFAULT;
CREATE INDEX ON streets (size);
INSERT INTO streets VALUES ('Zürich', 'Mühle'), ('Zrich', 'Mühle'), ('Zürich', 'See'), ('Bern', 'Bär');
CREATE TRIGGER refuse AFTER INSERT OR DELETE ON streets FOR EACH ROW EXECUTE FUNCTION refuse();

-- The new answers break a constraint of each of these.
CREATE TABLE twins (name text, plain text GENERATED ALWAYS AS (letters(name)) STORED CONSTRAINT once UNIQUE);
INSERT INTO twins VALUES ('Müller'), ('Möller');
CREATE TABLE towns (name text) PARTITION BY LIST (letters(name));
CREATE TABLE cologne PARTITION OF towns FOR VALUES IN ('Köln');
INSERT INTO towns VALUES ('Köln');

CREATE OR REPLACE FUNCTION letters(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN RETURN same(regexp_replace($1 COLLATE "C", '\W', '', 'g')); END $$;
CREATE OR REPLACE FUNCTION edition(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$;
