-- The cursor must see none of the interest.
BEGIN;
DECLARE report CURSOR FOR SELECT sum(abalance) = 0 AS is_right FROM pgbench_accounts;
\ir interest.sql
FETCH report \gset
\if :is_right
COMMIT;
\else
DO $$ BEGIN RAISE 'the cursor saw the interest'; END $$;
\endif
