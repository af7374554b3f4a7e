-- What keeps a closed PostgreSQL's sequences as they are. No trigger fires for one, and no privilege binds a superuser.
--
-- The planner puts the body of an SQL function in place of its call, and goes by the catalog for that. A call that is left runs the
-- built-in code. So `nextval` and `setval` get bodies that ask first and then call themselves. They keep their oids, so no definition
-- and no dump changes. All is in pg_catalog, where dropping the fence's schema can't break them.

CREATE OR REPLACE FUNCTION pg_catalog.tidepool_fence_draw(drawn regclass) RETURNS regclass STRICT LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- A role that can't read the catalog has connected, so the database is open.
    IF NOT has_table_privilege('pg_class', 'SELECT') THEN
        RETURN drawn;
    ELSIF current_setting('session_replication_role') = 'replica' THEN
        IF EXISTS (SELECT FROM pg_stat_subscription WHERE subname = 'tidepool_way_back' AND pid = pg_backend_pid()) THEN
            RETURN drawn;
        END IF;
    END IF;
    IF EXISTS (SELECT FROM pg_class WHERE oid = drawn AND relpersistence <> 't') THEN
        REFUSE_IF_CLOSED
    END IF;
    RETURN drawn;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint STRICT LANGUAGE sql
AS 'SELECT pg_catalog.nextval(pg_catalog.tidepool_fence_draw($1))';
CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint) RETURNS bigint STRICT LANGUAGE sql
AS 'SELECT pg_catalog.setval(pg_catalog.tidepool_fence_draw($1), $2)';
CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint, bool) RETURNS bigint STRICT LANGUAGE sql
AS 'SELECT pg_catalog.setval(pg_catalog.tidepool_fence_draw($1), $2, $3)';

CREATE OR REPLACE FUNCTION pg_catalog.tidepool_unfence_draws() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET session_replication_role = replica SET tidepool_import.passes_fence = on AS $$
BEGIN
    CREATE OR REPLACE FUNCTION pg_catalog.nextval(regclass) RETURNS bigint STRICT LANGUAGE internal AS 'nextval_oid';
    CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint) RETURNS bigint STRICT LANGUAGE internal AS 'setval_oid';
    CREATE OR REPLACE FUNCTION pg_catalog.setval(regclass, bigint, bool) RETURNS bigint STRICT LANGUAGE internal AS 'setval3_oid';
    DROP FUNCTION pg_catalog.tidepool_fence_draw(regclass), pg_catalog.tidepool_unfence_draws();
END $$;
-- A dump would have what default privileges have granted or revoked, and no statement resets that.
UPDATE pg_proc SET proacl = NULL
WHERE oid IN ('pg_catalog.tidepool_fence_draw'::regproc, 'pg_catalog.tidepool_unfence_draws'::regproc) AND proacl IS NOT NULL;

-- Whoever opens the database by hand and drops the fence's schema is rid of all that too. No trigger is told which schema will go.
CREATE OR REPLACE FUNCTION tidepool_fence.unfence_draws() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('is_superuser') = 'on' AND to_regproc('tidepool_unfence_draws') IS NOT NULL THEN
        IF NOT IS_CLOSED THEN
            PERFORM tidepool_unfence_draws();
        END IF;
    END IF;
END $$;
DROP EVENT TRIGGER IF EXISTS tidepool_fence_of_draws;
CREATE EVENT TRIGGER tidepool_fence_of_draws ON ddl_command_start WHEN TAG IN ('DROP SCHEMA') EXECUTE FUNCTION tidepool_fence.unfence_draws();
ALTER EVENT TRIGGER tidepool_fence_of_draws ENABLE ALWAYS;
