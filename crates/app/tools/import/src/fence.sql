-- What keeps a closed PostgreSQL as it is. `tidepool_fence.check()` fails while it is closed.

CREATE OR REPLACE FUNCTION tidepool_fence.refuse() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The way back passes. So does emptying a table that it is to copy again.
    IF current_setting('session_replication_role') = 'replica' THEN
        IF EXISTS (SELECT FROM pg_stat_subscription WHERE subname = 'tidepool_way_back' AND pid = pg_backend_pid()) THEN
            RETURN NULL;
        ELSIF TG_OP IN ('DELETE', 'TRUNCATE') AND EXISTS (
            SELECT FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid AND datname = current_database()
            WHERE subname = 'tidepool_way_back'
              AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE (srsubid, srrelid) = (s.oid, TG_RELID))
              AND (SELECT relkind FROM pg_class WHERE oid = TG_RELID) = 'r'
        ) THEN
            RETURN NULL;
        END IF;
    END IF;
    PERFORM tidepool_fence.check();
    RETURN NULL;
END $$;
GRANT EXECUTE ON FUNCTION tidepool_fence.refuse() TO PUBLIC;

-- Only a way back needs changes of the schema. Its new tables are fenced like the others, and must begin empty.
CREATE OR REPLACE FUNCTION tidepool_fence.refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    it record;
    follows bool;
BEGIN
    -- A role that can't read the catalog has connected, so the database is open.
    IF TG_TAG ~ 'SUBSCRIPTION|PUBLICATION' OR NOT has_table_privilege('pg_database', 'SELECT') THEN
        RETURN;
    END IF;
    follows := EXISTS (SELECT FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
                       WHERE subname = 'tidepool_way_back' AND datname = current_database());
    IF TG_EVENT = 'sql_drop' THEN
        IF NOT follows AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary) THEN
            PERFORM tidepool_fence.check();
        END IF;
        RETURN;
    END IF;
    FOR it IN SELECT command_tag, object_identity, c.oid AS relation, relkind FROM pg_event_trigger_ddl_commands()
              LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) WHERE schema_name IS DISTINCT FROM 'pg_temp' LOOP
        IF NOT follows OR it.relkind = 'r' AND it.command_tag IN ('CREATE TABLE AS', 'SELECT INTO') AND pg_relation_size(it.relation) > 0 THEN
            PERFORM tidepool_fence.check();
        ELSIF it.relkind IN ('r', 'p') AND it.command_tag IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
              AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = it.relation AND tgname = 'tidepool_fence') THEN
            EXECUTE format('CREATE TRIGGER tidepool_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s
                            EXECUTE FUNCTION tidepool_fence.refuse(); ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER tidepool_fence',
                           it.relation::regclass);
        END IF;
    END LOOP;
END $$;

DROP EVENT TRIGGER IF EXISTS tidepool_fence;
DROP EVENT TRIGGER IF EXISTS tidepool_fence_of_drops;
CREATE EVENT TRIGGER tidepool_fence ON ddl_command_end EXECUTE FUNCTION tidepool_fence.refuse_ddl();
CREATE EVENT TRIGGER tidepool_fence_of_drops ON sql_drop EXECUTE FUNCTION tidepool_fence.refuse_ddl();
ALTER EVENT TRIGGER tidepool_fence ENABLE ALWAYS;
ALTER EVENT TRIGGER tidepool_fence_of_drops ENABLE ALWAYS;
