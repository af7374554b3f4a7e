-- What PostgreSQL 16 to 18 added. None of it may be refused.
SELECT * FROM (SELECT 1 AS a), (VALUES (2)), LATERAL (SELECT a + 1 AS b);
SELECT a FROM (SELECT 1 AS a), (SELECT 2 AS a);
CREATE VIEW nameless AS SELECT * FROM (SELECT 1 AS a) JOIN (SELECT 1 AS a, 2 AS b) USING (a);
TABLE nameless;
SELECT g, any_value(v), any_value(v::text::json), any_value(v) FILTER (WHERE false) FROM (VALUES (1, NULL), (1, 5), (2, NULL)) t (g, v) GROUP BY g;
SELECT any_value(v) OVER (ORDER BY v ROWS 1 PRECEDING) FROM generate_series(1, 5) v;
SELECT uuid_extract_version(uuidv7()), uuid_extract_version(uuidv4()), uuid_extract_version('11111111-1111-1111-1111-111111111111');
SELECT uuid_extract_timestamp(u::uuid) FROM unnest('{C232AB00-9414-11EC-B3C8-9F6BDECED846,017F22E2-79B0-7CC3-98C4-DC0C0C07398F,919108f7-52d1-4320-9bac-f847db4148a8}'::text[]) u;
SELECT uuid_extract_timestamp(uuidv7('-3 days')) - now() BETWEEN '-73 hours' AND '-71 hours';
SELECT bool_and(u > last) FROM (SELECT u, lag(u) OVER (ORDER BY n) AS last FROM (SELECT n, uuidv7() AS u FROM generate_series(1, 5000) n));
SELECT t, t IS JSON, t IS JSON OBJECT, t IS NOT JSON ARRAY, t IS JSON SCALAR, t IS JSON WITH UNIQUE KEYS
  FROM (VALUES (NULL), (''), ('1'), (' "a" '), ('nul'), (' [1]'), ('{"a":1}x'), ('{"a":1,"\u0061":2}'), ('[{"a":{"b":1,"b":1}}]'), ('[{"a":1},{"a":1}]')) v (t);
SELECT '{}'::jsonb IS JSON OBJECT, '{"a":1,"a":2}'::json IS JSON WITH UNIQUE, '[]'::bytea IS JSON, '1' IS JSON, NULL IS JSON;
SELECT 1 IS JSON;
CREATE TABLE documents (body text CHECK (body IS JSON OBJECT));
INSERT INTO documents VALUES ('[]');
ALTER TABLE documents RENAME body TO content;
INSERT INTO documents VALUES ('{}');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
SELECT t, n, pg_input_is_valid(t, n) FROM (VALUES ('1', 'int'), ('x', 'int'), ('99999', 'smallint'), ('1234.5', 'numeric(4,1)'), ('abcd', 'varchar(3)'),
  ('2023-02-30', 'date'), ('0', 'positive'), ('1', 'positive'), ('{1,x}', 'int[]'), ('nowhere', 'regclass'), ('(x)', 'documents'), (NULL, 'int')) v (t, n);
SELECT pg_input_is_valid('1', 'no_such_type');
SELECT pg_input_is_valid('1', 'int + 1');
SELECT pg_input_is_valid('1', 'int FROM documents');

CREATE TABLE wallets (id int PRIMARY KEY, gone int, balance numeric(9, 2), pin text, twice numeric GENERATED ALWAYS AS (balance * 2));
ALTER TABLE wallets DROP gone;
INSERT INTO wallets VALUES (1, 10, 'a'), (2, 20, 'b') RETURNING old, new, old.*, new.twice, *;
ALTER TABLE wallets ADD sign int GENERATED ALWAYS AS (sign(balance)) VIRTUAL;
UPDATE wallets SET balance = balance + 1 WHERE id = 1 RETURNING old.balance, new.balance, old.twice, (SELECT new.balance - old.balance), old IS NULL;
UPDATE wallets SET id = id + 10 RETURNING WITH (OLD AS o, NEW AS n) o.id, n.id, to_jsonb(o);
UPDATE wallets AS old SET id = id - 10 RETURNING old.id, new.id;
UPDATE wallets SET id = id RETURNING WITH (OLD AS o) old.id;
UPDATE wallets SET id = id RETURNING WITH (OLD AS wallets) id;
UPDATE wallets SET id = id RETURNING WITH (OLD AS a, OLD AS b) id;
INSERT INTO wallets VALUES (1, 5), (3, 30), (2, 5) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance RETURNING old.balance, new.balance;
DELETE FROM wallets WHERE id = 3 RETURNING old.*, new.*, new, id;
MERGE INTO wallets w USING (VALUES (1, 0), (2, 7), (4, 9)) s (k, v) ON id = k WHEN MATCHED AND v = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = v
  WHEN NOT MATCHED THEN INSERT VALUES (k, v) RETURNING merge_action(), *, old.balance, new.balance, (SELECT lower(merge_action()));
WITH done AS (MERGE INTO wallets USING (SELECT 5 AS k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 0, 'hidden') RETURNING id) SELECT id, (SELECT count(*) FROM wallets) FROM done;
WITH unread AS (MERGE INTO wallets USING (SELECT 6 AS k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1)) SELECT 1;
UPDATE wallets SET id = id RETURNING merge_action();
CREATE FUNCTION merged() RETURNS text LANGUAGE plpgsql AS $$DECLARE a text; BEGIN
  MERGE INTO wallets USING (SELECT 6 AS k) ON id = k WHEN MATCHED THEN DELETE RETURNING merge_action() || old.id INTO a; RETURN a; END$$;
SELECT merged();
CREATE TABLE parts (k int, v int) PARTITION BY LIST (k);
CREATE TABLE one PARTITION OF parts FOR VALUES IN (1);
CREATE TABLE two PARTITION OF parts FOR VALUES IN (2);
INSERT INTO parts VALUES (1, 1);
UPDATE parts SET k = 2 RETURNING old.k, new.k;

-- A condition that met the hidden row would divide by zero.
CREATE VIEW shown WITH (security_barrier) AS SELECT id, balance, balance + 1 AS more FROM wallets w WHERE NOT EXISTS (SELECT FROM wallets WHERE id = w.id AND pin = 'hidden');
SELECT reloptions FROM pg_class WHERE oid = 'shown'::regclass;
SELECT * FROM shown WHERE 1 / balance > 0;
SELECT * FROM shown WHERE 1 / balance > 0 AND id = 5;
SELECT * FROM shown WHERE 1 / balance > 0 FOR UPDATE;
SELECT count(*) FROM shown JOIN parts ON k = 1 / balance;
UPDATE shown SET balance = balance + 1 WHERE 1 / balance > 0 RETURNING old.more, new.more;
DELETE FROM shown WHERE 1 / balance < 0;
CREATE ROLE newer_teller;
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO newer_teller', current_schema); END $$;
GRANT SELECT (balance), UPDATE (balance) ON wallets TO newer_teller;
SET ROLE newer_teller;
UPDATE wallets SET balance = 1 RETURNING old.balance;
UPDATE wallets SET balance = 1 RETURNING old.pin;
UPDATE wallets SET balance = 1 RETURNING old;
UPDATE wallets SET balance = 1 RETURNING (SELECT old.pin);
UPDATE wallets SET balance = 1 RETURNING (WITH c AS MATERIALIZED (SELECT old.pin) TABLE c);
UPDATE wallets SET balance = 1 RETURNING (SELECT new.pin);
RESET ROLE;
TABLE wallets;

CREATE FUNCTION raised() RETURNS text BEGIN ATOMIC UPDATE wallets SET balance = balance + 1 WHERE id = 2 RETURNING concat_ws(' ', old.balance, new.balance, old); END;
CREATE FUNCTION closed() RETURNS text BEGIN ATOMIC DELETE FROM wallets WHERE id = 4 RETURNING WITH (NEW AS n) coalesce(n.balance, -1)::text; END;
ALTER TABLE wallets RENAME balance TO funds;
SELECT raised();
ALTER TABLE wallets RENAME TO purses;
SELECT raised(), closed();
UPDATE purses SET funds = 0 WHERE id = 5;
CREATE FUNCTION instead() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; NEW.more := 77; RETURN NEW; END$$;
CREATE TRIGGER instead INSTEAD OF INSERT OR UPDATE OR DELETE ON shown FOR EACH ROW EXECUTE FUNCTION instead();
UPDATE shown SET balance = 9 WHERE 1 / balance > 0;
DELETE FROM shown WHERE 1 / balance > 0;
UPDATE shown SET balance = 9 RETURNING old, new.*, more, (SELECT old.balance);
INSERT INTO shown VALUES (8, 8) RETURNING WITH (OLD AS o) o.id, o, new;
DELETE FROM shown RETURNING old.*, new.id, new, id;
CREATE ROLE half_sighted;
CREATE TABLE half_seen AS SELECT generate_series(1, 2) AS id, 0 AS mark;
GRANT ALL ON half_seen TO half_sighted;
ALTER TABLE half_seen ENABLE ROW LEVEL SECURITY;
CREATE POLICY seeing ON half_seen FOR SELECT USING (id = 1);
CREATE POLICY marking ON half_seen FOR UPDATE USING (true);
SET ROLE half_sighted;
UPDATE half_seen SET mark = 1 RETURNING old.tableoid > 0;
UPDATE half_seen SET mark = 2 RETURNING new.tableoid > 0;
UPDATE half_seen SET mark = 3 RETURNING tableoid > 0;
UPDATE half_seen SET mark = 4 WHERE tableoid > 0;
UPDATE half_seen SET mark = 5 RETURNING true;
RESET ROLE;

-- Earlier versions give other errors at the last subscript.
SELECT '[2147483646:2147483646]={1}'::int[], array_fill(1, ARRAY[1], ARRAY[2147483646]);
SELECT '[2147483647:2147483647]={1}'::int[];
SELECT '[1:1][2147483647:2147483647]={{1}}'::int[];
SELECT '[2147483646:2147483646]={1}'::int[] || 2;
SELECT '[2147483646:2147483646]={1}'::int[] || ARRAY[2];
SELECT 2 || '[-2147483648:-2147483648]={1}'::int[];
SELECT array_fill(1, ARRAY[1], ARRAY[2147483647]);
CREATE TABLE far AS SELECT '[2147483646:2147483646]={1}'::int[] AS high, NULL::int[] AS none;
UPDATE far SET high[2147483647] = 1;
UPDATE far SET none[2147483646:2147483647] = '{1,2}';
DO $$ DECLARE a int[] := '[2147483645:2147483645]={1}'; BEGIN a := a || 1; a := a || 1; END $$;
DO $$ DECLARE a int[]; BEGIN a[2147483647] := 1; END $$;
CREATE TABLE both_kinds (a int, b int GENERATED ALWAYS AS (a + 1) VIRTUAL, c int GENERATED ALWAYS AS (a + 2) STORED);
SELECT attname, attgenerated FROM pg_attribute WHERE attrelid = 'both_kinds'::regclass AND attnum > 0 ORDER BY attnum;
