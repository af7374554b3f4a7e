-- The views of pg_catalog and information_schema that are queries over the others.
CREATE DOMAIN cents AS bigint CONSTRAINT positive CHECK (VALUE > 0);
CREATE TYPE pair AS (a varchar(3), b numeric(5, 2));
CREATE TABLE parents (id serial PRIMARY KEY, amount cents);
CREATE TABLE children (id int REFERENCES parents, note text UNIQUE);
CREATE VIEW families AS SELECT * FROM parents JOIN children USING (id);
CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER watch BEFORE UPDATE OF note ON children FOR EACH ROW EXECUTE FUNCTION nothing();
GRANT SELECT (note) ON children TO PUBLIC;
SELECT relname, n_live_tup, last_vacuum FROM pg_stat_user_tables WHERE schemaname = current_schema ORDER BY 1;
SELECT relname FROM pg_statio_user_tables WHERE schemaname = current_schema ORDER BY 1;
SELECT relname, indexrelname FROM pg_stat_user_indexes WHERE schemaname = current_schema ORDER BY 2;
SELECT relname FROM pg_statio_all_sequences WHERE schemaname = current_schema;
SELECT numbackends > 0 FROM pg_stat_database WHERE datname = current_database();
SELECT count(*) FROM pg_stat_bgwriter;
SELECT * FROM pg_stat_replication;
SELECT * FROM pg_prepared_xacts;
SELECT usesuper FROM pg_shadow WHERE usename = current_user;
SELECT * FROM pg_timezone_names WHERE name IN ('Asia/Kolkata', 'UTC') ORDER BY 1;
SELECT count(*) FROM information_schema.enabled_roles WHERE role_name = current_user;
SELECT character_set_name FROM information_schema.character_sets;
SELECT attribute_name, data_type, character_maximum_length, numeric_scale FROM information_schema.attributes WHERE udt_schema = current_schema ORDER BY 1;
SELECT table_name, column_name, domain_name FROM information_schema.column_domain_usage WHERE table_schema = current_schema ORDER BY 1;
SELECT table_name, constraint_name FROM information_schema.constraint_table_usage WHERE table_schema = current_schema ORDER BY 2;
SELECT constraint_name, domain_name FROM information_schema.domain_constraints WHERE domain_schema = current_schema;
SELECT trigger_name, event_object_column FROM information_schema.triggered_update_columns WHERE trigger_schema = current_schema;
SELECT view_name, table_name FROM information_schema.view_table_usage WHERE view_schema = current_schema ORDER BY 2;
SELECT grantee = 'PUBLIC', column_name, privilege_type, is_grantable FROM information_schema.column_privileges WHERE table_schema = current_schema AND table_name = 'children' ORDER BY 1, 2, 3;
SELECT grantee = 'PUBLIC', routine_name, privilege_type FROM information_schema.routine_privileges WHERE routine_schema = current_schema ORDER BY 1;

-- Functions about partitions, names and sizes.
CREATE TABLE years (a int PRIMARY KEY) PARTITION BY LIST (a);
CREATE TABLE first_years PARTITION OF years FOR VALUES IN (1, 2) PARTITION BY LIST (a);
CREATE TABLE first_year PARTITION OF first_years FOR VALUES IN (1);
SELECT * FROM pg_partition_tree('years') UNION ALL SELECT * FROM pg_partition_tree('first_years_pkey') UNION ALL SELECT * FROM pg_partition_tree('parents');
SELECT parse_ident(' A."b""c" . d'), parse_ident('f(x)', false), pg_size_bytes('1.5 GB'), unistr('d\0061t\+000061\\');
SELECT normalize(U&'a\0308'), U&'a\0308' IS NFD NORMALIZED, jsonb_set_lax('{"a": 1}', '{a}', NULL, true, 'delete_key');
SELECT corr(i * i, i), covar_samp(i * i, i), regr_slope(i * i, i), regr_intercept(i * i, i), regr_count(NULL, i) FROM generate_series(1, 9) i;
INSERT INTO parents (amount) VALUES (1), (2);
SELECT (SELECT count(*) FROM parents TABLESAMPLE SYSTEM (100)), (SELECT count(*) FROM parents p TABLESAMPLE BERNOULLI (0));

SET lock_timeout = '2s';
SELECT name, setting, min_val, max_val, enumvals, pending_restart FROM pg_settings WHERE name IN ('lock_timeout', 'default_transaction_isolation') ORDER BY 1;
SELECT reset_val FROM pg_settings WHERE name = 'lock_timeout';
RESET lock_timeout;
PREPARE dated AS SELECT 1;
SELECT from_sql, prepare_time BETWEEN now() - interval '1 hour' AND now() + interval '1 hour' FROM pg_prepared_statements WHERE name = 'dated';
