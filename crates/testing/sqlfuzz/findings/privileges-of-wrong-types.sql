CREATE TABLE t (a int)
SELECT has_column_privilege('t', true, 'select')
SELECT has_sequence_privilege(ARRAY['t'], 'select')
SELECT has_table_privilege('t', 1)
