CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2));
INSERT INTO account SELECT g, g * 10 FROM generate_series(1, 5) g;

-- A temporary table hides a lasting one, and lives through commits.
CREATE TEMP TABLE account (id serial PRIMARY KEY, note text UNIQUE CHECK (note <> ''));
INSERT INTO account (note) VALUES ('a'), ('b') RETURNING *;
INSERT INTO account (note) VALUES ('a');
SELECT * FROM pg_temp.account;
SELECT relname, relkind, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema();
SELECT table_type FROM information_schema.tables WHERE table_name = 'account' AND table_schema LIKE 'pg_temp%';
CREATE TEMP TABLE account (x int);
CREATE TEMP TABLE IF NOT EXISTS account (x int);
ALTER TABLE account ADD COLUMN amount int DEFAULT 7;
CREATE INDEX CONCURRENTLY ON account (amount);
BEGIN;
TRUNCATE account;
DROP TABLE account;
SELECT * FROM account;
ROLLBACK;
SELECT * FROM account WHERE amount = 7;
BEGIN READ ONLY;
UPDATE account SET amount = amount + 1;
COMMIT;
ALTER TABLE account RENAME TO scratch;
SELECT * FROM scratch JOIN account USING (id);

CREATE VIEW over_scratch AS SELECT note FROM scratch;
SELECT relpersistence FROM pg_class WHERE oid = 'over_scratch'::regclass;
DROP TABLE scratch;
DROP TABLE scratch CASCADE;
SELECT * FROM over_scratch;
CREATE TEMP TABLE child (id int REFERENCES account);
CREATE TEMP TABLE public.misplaced (id int);
CREATE TABLE lasting (id int) ON COMMIT DROP;

CREATE TEMP TABLE emptied (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
INSERT INTO emptied VALUES (1);
BEGIN;
INSERT INTO emptied VALUES (1), (2);
SELECT * FROM emptied;
COMMIT;
SELECT * FROM emptied;

CREATE FUNCTION accrue(rate numeric) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMP TABLE accrual ON COMMIT DROP AS SELECT id, balance FROM account;
  UPDATE accrual SET balance = balance * rate;
  UPDATE account SET balance = account.balance + accrual.balance FROM accrual WHERE accrual.id = account.id;
  RETURN (SELECT sum(balance) FROM accrual);
END $$;
SELECT accrue(0.01);
SELECT accrue(0.02);
SELECT accrue(0.01), accrue(0.02);
SELECT * FROM accrual;

-- CREATE TABLE AS reads a function's variables.
CREATE FUNCTION richer_than(bound numeric) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMP TABLE rich ON COMMIT DROP AS SELECT * FROM account WHERE balance > bound;
  RETURN (SELECT count(*) FROM rich);
END $$;
SELECT richer_than(25), 1;
SELECT richer_than(35), 2;

SELECT g, md5(g::text) AS digest INTO TEMP large FROM generate_series(1, 40000) g;
CREATE INDEX ON large (digest);
SELECT g FROM large WHERE digest = md5('77');
CREATE TEMP SEQUENCE counter START 5;
SELECT nextval('counter'), nextval('counter');
BEGIN;
DISCARD TEMP;
ROLLBACK;
SELECT count(*) FROM large;
DISCARD TEMP;
SELECT count(*) FROM large;
CREATE SCHEMA lasting CREATE TEMP VIEW fleeting AS SELECT 1;
