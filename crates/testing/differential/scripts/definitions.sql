CREATE TYPE mood AS ENUM ('ok', 'sad');
CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n';
CREATE TABLE shown (id int PRIMARY KEY, n numeric DEFAULT 0, big bigint DEFAULT -1, f real DEFAULT 1.5, t text DEFAULT 'a' || 'b', v varchar(9) DEFAULT 'x',
  c char(2) DEFAULT 'y', d date DEFAULT current_date, at timestamptz DEFAULT now() + '1 day', j jsonb DEFAULT '{"a":1}', tags text[] DEFAULT '{}', ok bool DEFAULT 't', m mood DEFAULT 'ok',
  g int GENERATED ALWAYS AS (id * 2 + 1) STORED, h text GENERATED ALWAYS AS (upper(v)) STORED, u timestamp DEFAULT (now() AT TIME ZONE 'utc'),
  CONSTRAINT a CHECK (n > 0 AND (id <> -1 OR NOT ok)), CONSTRAINT b CHECK (v IN ('a', 'b')), CONSTRAINT c CHECK (t NOT IN ('a', 'b') AND id BETWEEN 1 AND 5),
  CONSTRAINT d CHECK (length(v) * 2 + 1 < 10000000000), CONSTRAINT e CHECK (ok), CONSTRAINT f CHECK (f >= 0 AND d < '2030-1-1' AND c = 'x'),
  CONSTRAINT g CHECK (coalesce(v, '') LIKE 'a%' OR j->>'a' IS NOT NULL), CONSTRAINT h CHECK (m <> 'sad' AND twice(id) IS DISTINCT FROM 3),
  CONSTRAINT i CHECK (CASE WHEN ok THEN n ELSE 1 END > 0), CONSTRAINT j CHECK (t = ANY (tags) AND ok IS NOT TRUE));
SELECT adnum, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true) FROM pg_attrdef WHERE adrelid = 'shown'::regclass ORDER BY 1;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'shown'::regclass ORDER BY 1;
SELECT conname, pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'shown'::regclass ORDER BY 1;
CREATE INDEX shown_one ON shown (lower(v), (id + 1) DESC, (j->>'a')) WHERE v = 'a' AND n IS NULL;
SELECT pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 1, true), pg_get_indexdef(indexrelid, 2, false), pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indexrelid = 'shown_one'::regclass;
CREATE POLICY own ON shown USING (id <> 44 AND t = current_user) WITH CHECK (v = current_setting('app.tenant', true));
SELECT qual, with_check FROM pg_policies WHERE policyname = 'own' AND tablename = 'shown';
SELECT refclassid::regclass, refobjsubid, deptype FROM pg_depend WHERE objid = (SELECT oid FROM pg_policy WHERE polrelid = 'shown'::regclass) ORDER BY 2, 3;
CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$' AND VALUE <> 'XXX');
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE contypid = 'code'::regtype;

CREATE TABLE whole (a int PRIMARY KEY, b int REFERENCES shown) PARTITION BY LIST (a);
CREATE TABLE made PARTITION OF whole FOR VALUES IN (1);
CREATE TABLE attached (a int PRIMARY KEY, b int);
ALTER TABLE whole ATTACH PARTITION attached FOR VALUES IN (2);
SELECT conname, conislocal, coninhcount, connoinherit FROM pg_constraint WHERE conrelid IN ('whole'::regclass, 'made'::regclass, 'attached'::regclass) ORDER BY conrelid, 1;
CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip BEFORE INSERT ON whole FOR EACH ROW EXECUTE FUNCTION skip();
ALTER TABLE ONLY whole ENABLE ALWAYS TRIGGER skip;
ALTER TABLE attached ENABLE REPLICA TRIGGER skip;
SELECT tgrelid::regclass, tgenabled FROM pg_trigger WHERE tgfoid = 'skip'::regproc ORDER BY 1;
INSERT INTO whole VALUES (1), (2) RETURNING a;
SET session_replication_role = replica;
DELETE FROM whole;
INSERT INTO whole VALUES (1), (2) RETURNING a;
DELETE FROM whole;
ALTER TABLE whole ENABLE ALWAYS TRIGGER skip;
INSERT INTO whole VALUES (1), (2) RETURNING a;
RESET session_replication_role;
SELECT tgrelid::regclass, tgenabled FROM pg_trigger WHERE tgfoid = 'skip'::regproc ORDER BY 1;
CREATE UNIQUE INDEX whole_plain ON ONLY whole (a, b);
ALTER TABLE made ADD CONSTRAINT made_pair UNIQUE (a, b);
ALTER INDEX whole_plain ATTACH PARTITION made_pair;
SELECT conparentid, conislocal, coninhcount FROM pg_constraint WHERE conrelid = 'made'::regclass AND contype = 'u';
CREATE TABLE top (a int) PARTITION BY RANGE (a);
CREATE INDEX ON top (a);
CREATE TABLE middle (a int) PARTITION BY RANGE (a);
CREATE TABLE bottom PARTITION OF middle DEFAULT;
CREATE INDEX middle_invalid ON ONLY middle (a);
ALTER TABLE top ATTACH PARTITION middle DEFAULT;
SELECT indexrelid::regclass::text, indisvalid FROM pg_index WHERE indrelid IN ('top'::regclass, 'middle'::regclass, 'bottom'::regclass) ORDER BY 1;
CREATE TEMP TABLE scratch (a int);
CREATE INDEX scratch_a ON scratch (a);
DROP INDEX CONCURRENTLY scratch_a;
SELECT count(*) FROM pg_index WHERE indrelid = 'scratch'::regclass;
COMMENT ON INDEX attached_pkey IS 'kept';
CREATE TABLE alike (LIKE attached INCLUDING ALL);
SELECT obj_description('alike_pkey'::regclass, 'pg_class');
CREATE VIEW sorted AS SELECT t FROM shown;
CREATE OR REPLACE VIEW sorted AS SELECT t COLLATE "POSIX" FROM shown;
