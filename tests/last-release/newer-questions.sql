-- These leave nothing behind.
BEGIN;
SET LOCAL search_path = newer, public;
SELECT pg_get_indexdef('by_spelling'::regclass);
INSERT INTO payees VALUES (4, 'ann'), (5, 'Ann') ON CONFLICT DO NOTHING RETURNING id;
SELECT reloptions FROM pg_class WHERE oid = 'shown'::regclass;
SELECT gid FROM pg_prepared_xacts;
SELECT id FROM payees ORDER BY id FOR UPDATE SKIP LOCKED;
SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'analyst'::regrole;
SELECT count(*) > 0 AS has_rules FROM pg_db_role_setting WHERE setrole = 'analyst'::regrole \gset
\if :has_rules
SHOW tidepool.login_rules;
\endif
ROLLBACK;
