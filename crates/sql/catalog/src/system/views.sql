-- System views that are queries over the other catalogs. `columns.txt` declares their columns, and
-- one that a query leaves out is null. Nothing counts blocks, or for one transaction, so those counters are null.

-- pg_stat_all_tables
WITH usage AS MATERIALIZED (SELECT * FROM tidepool_relation_usage)
SELECT t.*, coalesce(u.scans, 0) AS seq_scan, coalesce(u.rows_read, 0) AS seq_tup_read, i.idx_scan, i.idx_tup_fetch,
  coalesce(u.inserted, 0) AS n_tup_ins, coalesce(u.updated, 0) AS n_tup_upd, coalesce(u.deleted, 0) AS n_tup_del
FROM (
  SELECT c.oid AS relid, n.nspname AS schemaname, c.relname, greatest(c.reltuples, 0) AS n_live_tup, 0 AS n_dead_tup
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'm', 'p')
) t LEFT JOIN usage u ON u.relid = t.relid LEFT JOIN (
  SELECT x.indrelid, coalesce(sum(u.scans), 0) AS idx_scan, coalesce(sum(u.rows_read), 0) AS idx_tup_fetch
  FROM pg_index x LEFT JOIN usage u ON u.relid = x.indexrelid GROUP BY 1
) i ON i.indrelid = t.relid

-- pg_stat_user_tables
SELECT * FROM pg_stat_all_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema')

-- pg_stat_sys_tables
SELECT * FROM pg_stat_all_tables WHERE schemaname IN ('pg_catalog', 'information_schema')

-- pg_stat_xact_all_tables pg_statio_all_tables
SELECT c.oid AS relid, n.nspname AS schemaname, c.relname
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'm', 'p')

-- pg_stat_xact_user_tables
SELECT * FROM pg_stat_xact_all_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema')

-- pg_stat_xact_sys_tables pg_statio_sys_tables
SELECT * FROM pg_stat_xact_all_tables WHERE schemaname IN ('pg_catalog', 'information_schema')

-- pg_statio_user_tables
SELECT s.* FROM pg_stat_xact_user_tables s JOIN pg_class c ON c.oid = s.relid WHERE c.relkind <> 'p'

-- pg_statio_all_indexes pg_statio_user_indexes
SELECT t.relid, x.indexrelid, t.schemaname, t.relname, i.relname AS indexrelname
FROM pg_statio_user_tables t JOIN pg_index x ON x.indrelid = t.relid JOIN pg_class i ON i.oid = x.indexrelid

-- pg_stat_all_indexes pg_stat_user_indexes
SELECT i.relid, i.indexrelid, i.schemaname, i.relname, i.indexrelname, coalesce(u.scans, 0) AS idx_scan,
  coalesce(u.rows_read, 0) AS idx_tup_read, coalesce(u.rows_read, 0) AS idx_tup_fetch
FROM pg_statio_all_indexes i LEFT JOIN tidepool_relation_usage u ON u.relid = i.indexrelid

-- pg_statio_all_sequences pg_statio_user_sequences
SELECT c.oid AS relid, n.nspname AS schemaname, c.relname
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'S'

-- pg_stat_database pg_stat_database_conflicts
SELECT d.oid AS datid, d.datname, count(a.pid) AS numbackends
FROM pg_database d LEFT JOIN pg_stat_activity a ON a.datid = d.oid GROUP BY 1, 2

-- pg_stat_archiver pg_stat_wal
SELECT

-- pg_stat_bgwriter
SELECT 0 AS checkpoints_timed, 0 AS checkpoints_req, 0 AS checkpoint_write_time, 0 AS checkpoint_sync_time,
  0 AS buffers_checkpoint, 0 AS buffers_clean, 0 AS maxwritten_clean, 0 AS buffers_backend,
  0 AS buffers_backend_fsync, 0 AS buffers_alloc, timestamptz 'epoch' AS stats_reset

-- pg_shadow
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
  rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil,
  (SELECT setconfig FROM pg_db_role_setting WHERE setrole = a.oid AND setdatabase = 0) AS useconfig
FROM pg_authid a WHERE rolcanlogin

-- pg_group
SELECT rolname AS groname, oid AS grosysid,
  ARRAY(SELECT member FROM pg_auth_members WHERE roleid = r.oid) AS grolist
FROM pg_roles r WHERE NOT rolcanlogin

-- pg_available_extension_versions
SELECT name, default_version AS version, installed_version IS NOT NULL AS installed, true AS superuser,
  true AS trusted, name <> 'plpgsql' AS relocatable, comment
FROM pg_available_extensions

-- information_schema.information_schema_catalog_name
SELECT current_database() AS catalog_name

-- information_schema.character_sets
SELECT 'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use,
  current_database() AS default_collate_catalog

-- information_schema.collations information_schema.collation_character_set_applicability
SELECT current_database() AS collation_catalog, n.nspname AS collation_schema,
  c.collname AS collation_name, 'NO PAD' AS pad_attribute, 'UTF8' AS character_set_name
FROM pg_collation c JOIN pg_namespace n ON n.oid = c.collnamespace

-- information_schema.enabled_roles
SELECT rolname AS role_name FROM pg_roles WHERE pg_has_role(oid, 'USAGE')

-- information_schema.applicable_roles
SELECT pg_get_userbyid(member) AS grantee, pg_get_userbyid(roleid) AS role_name,
  CASE WHEN admin_option THEN 'YES' ELSE 'NO' END AS is_grantable
FROM pg_auth_members WHERE pg_has_role(member, 'USAGE')

-- information_schema.administrable_role_authorizations
SELECT * FROM information_schema.applicable_roles WHERE is_grantable = 'YES'

-- information_schema.column_domain_usage
SELECT * FROM information_schema.columns WHERE domain_name IS NOT NULL

-- information_schema.column_udt_usage
SELECT * FROM information_schema.columns

-- information_schema.domain_udt_usage
SELECT * FROM information_schema.domains

-- information_schema.constraint_table_usage
SELECT current_database() AS table_catalog, tn.nspname AS table_schema, t.relname AS table_name,
  current_database() AS constraint_catalog, n.nspname AS constraint_schema, k.conname AS constraint_name
FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
  JOIN pg_class t ON t.oid = CASE k.contype WHEN 'f' THEN k.confrelid ELSE k.conrelid END
  JOIN pg_namespace tn ON tn.oid = t.relnamespace
WHERE k.contype IN ('f', 'p', 'u') AND pg_has_role(t.relowner, 'USAGE')

-- information_schema.domain_constraints
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, k.conname AS constraint_name,
  current_database() AS domain_catalog, n.nspname AS domain_schema, t.typname AS domain_name,
  'NO' AS is_deferrable, 'NO' AS initially_deferred
FROM pg_constraint k JOIN pg_type t ON t.oid = k.contypid JOIN pg_namespace n ON n.oid = t.typnamespace

-- information_schema.user_defined_types
SELECT current_database() AS user_defined_type_catalog, n.nspname AS user_defined_type_schema,
  c.relname AS user_defined_type_name, 'STRUCTURED' AS user_defined_type_category, 'YES' AS is_instantiable
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'c'

-- information_schema.triggered_update_columns
SELECT current_database() AS trigger_catalog, n.nspname AS trigger_schema, t.tgname AS trigger_name,
  current_database() AS event_object_catalog, n.nspname AS event_object_schema,
  c.relname AS event_object_table, a.attname AS event_object_column
FROM pg_trigger t JOIN pg_class c ON c.oid = t.tgrelid JOIN pg_namespace n ON n.oid = c.relnamespace
  JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (t.tgattr)
WHERE pg_has_role(c.relowner, 'USAGE')

-- information_schema.view_table_usage
SELECT DISTINCT current_database() AS view_catalog, vn.nspname AS view_schema, v.relname AS view_name,
  current_database() AS table_catalog, tn.nspname AS table_schema, t.relname AS table_name
FROM pg_rewrite r JOIN pg_class v ON v.oid = r.ev_class JOIN pg_namespace vn ON vn.oid = v.relnamespace
  JOIN pg_depend d ON d.objid = r.oid AND d.classid = 'pg_rewrite'::regclass
  JOIN pg_class t ON t.oid = d.refobjid AND t.oid <> v.oid JOIN pg_namespace tn ON tn.oid = t.relnamespace
WHERE v.relkind = 'v' AND t.relkind IN ('r', 'v', 'p') AND pg_has_role(t.relowner, 'USAGE')
