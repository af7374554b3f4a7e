-- These leave nothing behind, and their answers don't depend on how far the load came.
BEGIN;
SET LOCAL search_path = more, public;
SET LOCAL TimeZone = 'UTC';
SELECT left(k::text, 400), md5(long) FROM kinds k WHERE id = 1;
SELECT count(*), sum(exact), min(name) FROM kinds;
SELECT id FROM kinds WHERE reversed(name) = '7 eman';
SELECT exact FROM kinds WHERE name = 'name 17';
SELECT count(*) FROM kinds WHERE name LIKE '%me 12%';
INSERT INTO kinds (name) VALUES ('name 7') ON CONFLICT DO NOTHING RETURNING 'a twin';
SELECT obj_description('kinds'::regclass), nextval('tickets') >= 40;
CALL swap();
SET CONSTRAINTS ALL IMMEDIATE;
DELETE FROM kinds WHERE id = 2;
TABLE cheap;
SELECT count(*), product(place) FROM seats;
SELECT tableoid::regclass::text, count(*), sum(twice) FROM spread GROUP BY 1 ORDER BY 1;
SELECT twice FROM spread WHERE id = 31;
CREATE TABLE later ();
SELECT has_table_privilege('teller', 'later', 'SELECT');
SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'teller'::regrole;
SELECT 'tills that disagree with the transfers', count(*) FROM tills WHERE balance <> (
    SELECT coalesce(sum(CASE tills.id WHEN 0 THEN 1 WHEN source THEN -3 WHEN target THEN 2 END), 0) FROM transfers
);
ROLLBACK;
