-- Each line must have the same outcome as on PostgreSQL.
CREATE SCHEMA branch
CREATE TABLE people (id int PRIMARY KEY, name text, age int, twice int GENERATED ALWAYS AS (2 * age) STORED)
CREATE TABLE branch.notes (n int, words text)
CREATE TABLE split (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)
CREATE TABLE split_1 PARTITION OF split FOR VALUES IN (1)
CREATE TABLE branch.split_2 PARTITION OF split FOR VALUES IN (2)
CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE child () INHERITS (parent)
CREATE UNLOGGED TABLE scratch (n int); CREATE TEMP TABLE own (n int); CREATE VIEW seen AS SELECT 1
CREATE FUNCTION is_big(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 9'
INSERT INTO people VALUES (1, 'Ann', 30); INSERT INTO branch.notes VALUES (1, 'a'); INSERT INTO split VALUES (1, 1), (2, 2)
CREATE PUBLICATION none
CREATE PUBLICATION none
CREATE PUBLICATION some_rows FOR TABLE people (name, id) WHERE (id > 5 AND id % 2 = 0), parent WITH (publish = 'insert, UPDATE')
CREATE PUBLICATION leaves FOR TABLE split
CREATE PUBLICATION root FOR TABLE split WHERE (month < 9), split_1 WITH (publish_via_partition_root)
CREATE PUBLICATION branches FOR TABLES IN SCHEMA branch, TABLE ONLY parent
CREATE PUBLICATION whole FOR ALL TABLES WITH (publish = 'truncate')
CREATE PUBLICATION bad FOR TABLE scratch
CREATE PUBLICATION bad FOR TABLE own
CREATE PUBLICATION bad FOR TABLE seen
CREATE PUBLICATION bad FOR TABLE pg_class
CREATE PUBLICATION bad FOR TABLE absent
CREATE PUBLICATION bad FOR TABLES IN SCHEMA absent
CREATE PUBLICATION bad FOR TABLES IN SCHEMA pg_catalog
CREATE PUBLICATION bad FOR TABLE people (absent)
CREATE PUBLICATION bad FOR TABLE people (id, id)
CREATE PUBLICATION bad FOR TABLE people (twice)
CREATE PUBLICATION bad FOR TABLE people (id), TABLES IN SCHEMA branch
CREATE PUBLICATION bad FOR TABLE people WHERE (id > 1), people
CREATE PUBLICATION bad FOR TABLE people WHERE (random() > 0.5)
CREATE PUBLICATION bad FOR TABLE people WHERE (is_big(id))
CREATE PUBLICATION bad FOR TABLE people WHERE (id IN (SELECT 1))
CREATE PUBLICATION bad FOR TABLE people WHERE (id)
CREATE PUBLICATION bad FOR TABLE split WHERE (id > 1)
CREATE PUBLICATION bad WITH (publish = 'merge')
CREATE PUBLICATION bad WITH (speed = 'high')
ALTER PUBLICATION root SET (publish_via_partition_root = false)
ALTER PUBLICATION whole ADD TABLE people
ALTER PUBLICATION some_rows ADD TABLE people
ALTER PUBLICATION branches ADD TABLES IN SCHEMA branch
ALTER PUBLICATION leaves DROP TABLE people
ALTER PUBLICATION leaves DROP TABLES IN SCHEMA branch
ALTER PUBLICATION absent ADD TABLE people
CREATE TABLE split_3 PARTITION OF split FOR VALUES IN (3); CREATE TABLE alike (LIKE people INCLUDING ALL)
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1
SELECT pubname, schemaname, tablename, array_remove(attnames, 'twice'), rowfilter FROM pg_publication_tables ORDER BY 1, 2, 3
SELECT prrelid::regclass::text COLLATE "C", prattrs, pg_get_expr(prqual, prrelid) FROM pg_publication_rel ORDER BY 1, 3
SELECT pnnspid::regnamespace FROM pg_publication_namespace
SELECT pg_get_replica_identity_index('people'), pg_relation_is_publishable('people'), pg_relation_is_publishable('scratch')
UPDATE branch.notes SET n = n + 1 WHERE false
DELETE FROM branch.notes
MERGE INTO branch.notes USING (SELECT 1) one ON true WHEN MATCHED THEN DO NOTHING
ALTER TABLE branch.notes REPLICA IDENTITY FULL; DELETE FROM branch.notes
UPDATE people SET age = age + 1 WHERE id = 1
ALTER TABLE people REPLICA IDENTITY NOTHING; UPDATE people SET age = age + 1 WHERE id = 1
ALTER TABLE people REPLICA IDENTITY FULL; INSERT INTO people VALUES (1) ON CONFLICT (id) DO UPDATE SET age = 1
ALTER TABLE split_1 REPLICA IDENTITY NOTHING
DELETE FROM split WHERE month = 2
DELETE FROM split WHERE month = 1
ALTER PUBLICATION some_rows SET TABLE people (id, name) WHERE (age > 17)
UPDATE people SET age = age + 1 WHERE id = 1
ALTER TABLE people RENAME age TO years; ALTER TABLE people RENAME TO persons
SELECT tablename, attnames, rowfilter FROM pg_publication_tables WHERE pubname = 'some_rows'
ALTER TABLE persons DROP years CASCADE; ROLLBACK
ALTER TABLE persons DROP name
ALTER TABLE persons DROP name CASCADE
DROP SCHEMA branch CASCADE
ALTER PUBLICATION leaves RENAME TO root
ALTER PUBLICATION leaves RENAME TO twigs; COMMENT ON PUBLICATION twigs IS 'thin'
SELECT pubname, obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY 1
CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk
SET ROLE clerk; CREATE PUBLICATION clerks
DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO clerk', current_database()); END $$
ALTER PUBLICATION whole OWNER TO clerk
ALTER PUBLICATION twigs OWNER TO clerk; SET ROLE clerk
CREATE TABLE clerks (n int); CREATE PUBLICATION clerks FOR TABLE clerks
ALTER PUBLICATION clerks ADD TABLE persons
ALTER PUBLICATION clerks ADD TABLES IN SCHEMA public
CREATE PUBLICATION greedy FOR ALL TABLES
ALTER PUBLICATION root SET (publish = '')
DROP PUBLICATION root
SELECT pg_create_logical_replication_slot('clerks', 'pgoutput')
SELECT pg_drop_replication_slot('absent')
SELECT * FROM pg_logical_slot_peek_changes('absent', NULL, NULL)
RESET ROLE
DROP ROLE clerk
DROP OWNED BY clerk; DROP ROLE clerk
DROP PUBLICATION absent
DROP PUBLICATION IF EXISTS absent, root
SELECT pubname, tablename FROM pg_publication_tables ORDER BY 1, 2
SELECT (SELECT count(*) FROM pg_publication_rel), (SELECT count(*) FROM pg_publication_namespace)
SELECT slot_name FROM pg_create_logical_replication_slot('first', 'pgoutput')
SELECT pg_create_logical_replication_slot('first', 'pgoutput')
SELECT pg_create_logical_replication_slot('Capital', 'pgoutput')
INSERT INTO parent VALUES (1); SELECT pg_create_logical_replication_slot('late', 'pgoutput')
SELECT slot_name, plugin, slot_type, temporary, active, active_pid, wal_status, two_phase FROM pg_replication_slots
SELECT * FROM pg_logical_slot_peek_changes('first', NULL, NULL, 'proto_version', '1', 'publication_names', 'none')
SELECT * FROM pg_logical_slot_peek_binary_changes('first', NULL, NULL, 'proto_version', '1', 'publication_names', 'none')
SELECT * FROM pg_logical_slot_peek_binary_changes('first', NULL, NULL, 'proto_version', '9', 'publication_names', 'none')
SELECT * FROM pg_logical_slot_peek_binary_changes('first', NULL, NULL, 'proto_version', '1')
SELECT * FROM pg_logical_slot_peek_binary_changes('first', NULL, NULL, 'proto_version')
SELECT * FROM pg_logical_slot_peek_binary_changes('absent', NULL, NULL)
SELECT * FROM pg_logical_slot_peek_binary_changes(NULL, NULL, NULL)
SELECT pg_replication_slot_advance('first', '0/1')
SELECT slot_name, end_lsn <= pg_current_wal_lsn() FROM pg_replication_slot_advance('first', 'FF/0')
SELECT pg_drop_replication_slot('first')
SELECT pg_drop_replication_slot('first')
