CREATE DOMAIN amount AS numeric(12, 2) NOT NULL DEFAULT 0 CHECK (VALUE >= 0) CONSTRAINT small CHECK (VALUE < 1000000);
CREATE DOMAIN currency AS char(3) CHECK (VALUE ~ '^[A-Z]{3}$');
CREATE DOMAIN amount AS int;
CREATE DOMAIN wrong AS int CHECK (other > 0);
SELECT 1.005::amount, 'EUR'::currency, NULL::currency, amount(5.5), pg_typeof(1::amount);
SELECT (-1)::amount;
SELECT NULL::amount;
SELECT (random() + 5e6)::amount;
SELECT 'eur'::currency;
SELECT 1::amount(3);

CREATE TABLE account (id int PRIMARY KEY, balance amount, held amount DEFAULT 5, unit currency DEFAULT 'EUR');
INSERT INTO account (id) VALUES (1), (2) RETURNING *, pg_typeof(balance);
INSERT INTO account VALUES (3, NULL);
INSERT INTO account VALUES (3, 1, 1, 'usd');
UPDATE account SET balance = balance + 10.005 WHERE id = 1;
UPDATE account SET balance = balance - 11 WHERE id = 1;
UPDATE account SET balance = balance + 999999 WHERE id = 1;
UPDATE account SET held = DEFAULT, balance = DEFAULT WHERE id = 2;
ALTER TABLE account ADD COLUMN fee amount;
ALTER TABLE account ADD COLUMN broken amount DEFAULT -1;
ALTER TABLE account ALTER COLUMN id TYPE amount USING id - 2;
SELECT * FROM account;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'account'::regclass AND attnum > 0;
SELECT column_name, data_type, domain_name, udt_name, is_nullable, numeric_scale FROM information_schema.columns WHERE table_schema = current_schema;
SELECT typtype, typnotnull, format_type(typbasetype, typtypmod), typdefault FROM pg_type WHERE oid = 'amount'::regtype;
SELECT conname FROM pg_constraint WHERE contypid = 'amount'::regtype;

ALTER DOMAIN amount ADD CONSTRAINT tiny CHECK (VALUE < 6);
ALTER DOMAIN amount ADD CONSTRAINT tiny CHECK (VALUE < 60);
UPDATE account SET balance = balance + 55 WHERE id = 1;
ALTER DOMAIN amount DROP CONSTRAINT tiny;
ALTER DOMAIN amount DROP CONSTRAINT tiny;
ALTER DOMAIN amount SET DEFAULT 1.5;
INSERT INTO account (id, unit) VALUES (4, NULL) RETURNING *;
ALTER DOMAIN currency SET NOT NULL;
CREATE TABLE copy AS SELECT id, balance FROM account;
INSERT INTO copy VALUES (9, -1);

CREATE FUNCTION halve(whole amount, less numeric DEFAULT 0) RETURNS amount LANGUAGE plpgsql AS $$
DECLARE half account.balance%TYPE := whole / 2;
BEGIN
  half := half - less;
  RETURN half - 1;
END $$;
SELECT halve(10.009), halve(7, 1);
SELECT halve(-1);
SELECT halve(10, 6);
SELECT halve(1);
DO $$ DECLARE unset amount; BEGIN END $$;
CREATE VIEW doubled AS SELECT (balance * 2)::amount AS twice FROM account;
ALTER DOMAIN amount RENAME TO funds;
SELECT * FROM doubled;
SELECT pg_get_function_arguments('halve'::regproc) LIKE 'whole funds,%', pg_get_function_result('halve'::regproc);
DROP DOMAIN funds;
DROP DOMAIN funds CASCADE;
SELECT * FROM account;

CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TYPE leg AS (account int, side side, amount numeric(8, 2));
CREATE TYPE leg AS (other int);
CREATE TABLE leg (id int);
SELECT '(1,debit,2.555)'::leg, ROW(2, 'credit', 3)::leg, (ROW(2, 'credit', 3)::leg).*, to_jsonb('(1,,2)'::leg);
SELECT '(1,debit)'::leg;
CREATE TABLE posting (id int PRIMARY KEY, first leg, rest leg[]);
CREATE INDEX ON posting (first);
INSERT INTO posting VALUES (1, (1, 'debit', 5), ARRAY[(2, 'credit', 2), (3, 'credit', 3)]::leg[]), (2, NULL, '{"(4,debit,1)"}');
UPDATE posting SET first.amount = 7, first.account = 9 RETURNING first;
ALTER TYPE side ADD VALUE 'memo';
INSERT INTO posting VALUES (3, '(1,memo,0)');
SELECT id, (first).side, rest[1].amount, first IS NULL, first IS NOT NULL FROM posting ORDER BY first;
SELECT id FROM posting WHERE first = '(1,memo,0)'::leg;
SELECT id, each.* FROM posting, unnest(rest) AS each;
CREATE FUNCTION reversed(legs leg[]) RETURNS SETOF leg LANGUAGE plpgsql AS $$
DECLARE each leg;
BEGIN
  FOREACH each IN ARRAY legs LOOP
    each.amount := -each.amount;
    RETURN NEXT each;
  END LOOP;
  RETURN QUERY SELECT 0, 'memo'::side, 1.5::numeric(8, 2);
END $$;
CREATE FUNCTION opening(id int) RETURNS leg LANGUAGE sql AS $$ SELECT id, 'debit'::side, 0.0 $$;
SELECT * FROM reversed((SELECT rest FROM posting WHERE id = 1));
SELECT opening(1), (opening(2)).side, * FROM opening(3);
SELECT * FROM jsonb_populate_record(NULL::leg, '{"account": 1, "amount": 2.5}');
ALTER TYPE leg RENAME TO part;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'posting'::regclass AND attnum > 0;
DROP TYPE part;
DROP TYPE part CASCADE;
SELECT * FROM posting;

CREATE FUNCTION statement(name refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$
BEGIN
  OPEN name FOR SELECT id FROM posting ORDER BY id;
  RETURN name;
END $$;
BEGIN;
SELECT statement('lines');
FETCH ALL FROM lines;
COMMIT;

-- Comments, and names in defaults.
CREATE TYPE noted AS (a int, b text);
CREATE DOMAIN small AS int CONSTRAINT small_enough CHECK (VALUE < 9);
COMMENT ON COLUMN noted.b IS 'second';
COMMENT ON COLUMN noted.c IS 'third';
COMMENT ON CONSTRAINT small_enough ON DOMAIN small IS 'under nine';
COMMENT ON CONSTRAINT absent ON DOMAIN small IS 'none';
SELECT description, objsubid FROM pg_description WHERE description IN ('second', 'under nine') ORDER BY 1;
CREATE TYPE phase AS ENUM ('open');
CREATE FUNCTION first_number() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE phases (a phase DEFAULT 'open'::phase, b int DEFAULT first_number());
SELECT column_default FROM information_schema.columns WHERE table_name = 'phases' AND table_schema = current_schema ORDER BY column_name;

-- The array of a table's rows is a type of its own, and no two types share a name.
CREATE TABLE remittances (id int, amount numeric);
CREATE VIEW reasons AS SELECT 'late' AS reason;
SELECT 'remittances[]'::regtype::text, 'remittances[]'::regtype = 'reasons[]'::regtype, pg_typeof(ARRAY[r])::text FROM reasons r;
SELECT typname, typelem::regtype::text, format_type(oid, NULL) FROM pg_type WHERE oid = (SELECT typarray FROM pg_type WHERE oid = 'remittances'::regtype);
CREATE FUNCTION total_of(remittances[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM unnest($1)';
SELECT total_of('{"(1,2)","(2,3)"}'), pg_get_function_arguments('total_of'::regproc), 'total_of(remittances[])'::regprocedure::text;
CREATE TYPE standing AS ENUM ('open');
CREATE TYPE _standing AS ENUM ('open');
CREATE TABLE _rung (a standing[], b _standing, c _standing[]);
CREATE TYPE rung AS ENUM ('open');
SELECT e.typname, a.typname FROM pg_type e JOIN pg_type a ON a.oid = e.typarray WHERE e.typnamespace = current_schema::regnamespace AND e.typname ~ '(standing|rung)$' ORDER BY 1;
SELECT column_name, udt_name FROM information_schema.columns WHERE table_schema = current_schema AND table_name = '_rung' ORDER BY 1;
