-- What 01ec486 ran before it wrote old-indexes.tar.gz, with `tidepool backup --to archive`.
CREATE TABLE payees (id int PRIMARY KEY, name text COLLATE "C", visits int DEFAULT 0);
INSERT INTO payees SELECT n, 'M' || CASE n % 2 WHEN 0 THEN 'ü' ELSE 'u' END || n FROM generate_series(1, 200) n;
CREATE FUNCTION is_word(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 ~ '^\w+$' $$;
CREATE FUNCTION is_odd(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT NOT public.is_word($1) $$;
CREATE INDEX by_predicate ON payees (id) WHERE name !~ '^\w+$';
CREATE INDEX by_expression ON payees (substring(name FROM '^\w\w'));
CREATE INDEX by_function ON payees (is_odd(name));
CREATE INDEX unaffected ON payees (lower(name));
CREATE TABLE logins (name text, note text);
CREATE UNIQUE INDEX one_login ON logins (regexp_replace(name COLLATE "C", '\W', '', 'g'));
INSERT INTO logins VALUES ('Müller');
CREATE DATABASE icu LOCALE_PROVIDER icu ICU_LOCALE 'en' TEMPLATE template0;
\c icu
CREATE TABLE documents (id int PRIMARY KEY, body jsonb);
INSERT INTO documents SELECT n, to_jsonb(CASE n % 2 WHEN 0 THEN 'a' ELSE 'C' END) FROM generate_series(1, 200) n;
CREATE INDEX by_order ON documents ((body < '"B"'));
