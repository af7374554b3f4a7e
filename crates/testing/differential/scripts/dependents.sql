-- What a definition relies on can't be dropped from under it.
CREATE SCHEMA dependents;
SET search_path = dependents;
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n;
CREATE INDEX ON totals (twice(n));
DROP FUNCTION twice;
DROP FUNCTION twice CASCADE;
REFRESH MATERIALIZED VIEW totals;
TABLE totals;
CREATE COLLATION plain (locale = 'C');
CREATE TABLE by_name (name text) PARTITION BY LIST (name COLLATE plain);
DROP COLLATION plain;
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY, n int);
CREATE TABLE vouchers (id bigint DEFAULT nextval('tickets_id_seq'));
ALTER TABLE tickets ALTER id DROP IDENTITY;
CREATE INDEX by_n ON tickets (n);
CREATE VIEW sizes AS SELECT 'by_n'::regclass::oid > 0 AS is_there;
DROP INDEX by_n;
ALTER TABLE tickets DROP n;
DROP TABLE tickets;
TABLE sizes;
-- A dump has the procedure before the constraint that it names.
CREATE TABLE counts (id int PRIMARY KEY, n int);
CREATE PROCEDURE bump() BEGIN ATOMIC INSERT INTO counts VALUES (1, 1) ON CONFLICT ON CONSTRAINT counts_pkey DO UPDATE SET n = counts.n + 1; END;
CALL bump();
CALL bump();
TABLE counts;
-- A role's settings in a database go with it.
CREATE ROLE dependents_leaver;
DO $$ BEGIN EXECUTE format('ALTER ROLE dependents_leaver IN DATABASE %I SET work_mem = 5000', current_database()); END $$;
DROP ROLE dependents_leaver;
SELECT count(*) FROM pg_db_role_setting WHERE setrole <> 0 AND setrole NOT IN (SELECT oid FROM pg_roles);
-- A cast between numbers that was only implied stays when the other operand's type changes.
CREATE TABLE shares (parts int, amount numeric CHECK (amount / parts * parts = amount));
ALTER TABLE shares ALTER amount TYPE int;
INSERT INTO shares VALUES (2, 3);
CREATE TABLE orders (units int, price numeric);
CREATE UNIQUE INDEX ON orders ((price * units::numeric));
INSERT INTO orders VALUES (1, 1) ON CONFLICT ((price * units)) DO NOTHING;
