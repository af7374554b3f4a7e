# Three details of definitions give another answer here

Area: statements. Kind: wrong. Outcome: left.

Newly found, beside PostgreSQL. `pg_roles.rolconfig` and `pg_user.useconfig` are null, though `pg_db_role_setting` has the
settings and they apply. The schema in an identity column's SEQUENCE NAME is ignored, and the sequence goes beside its table.
A volatile function in CREATE TABLE AS does not see the rows stored before it.

`tests/known-issues/statements/details_of_definitions_differ.py` shows these. Smaller ones, which it does not, and none of
which shows a hidden value:

- `security_invoker = 'yes'` and `= t` get 42601.
- `tableoid`, and a column in the WHERE of COPY FROM, need no SELECT on them.
- ON CONFLICT DO UPDATE gets 42501 for a row that a policy hides even if its WHERE is false.
- A new foreign key finds parents that FORCE ROW LEVEL SECURITY hides from their owner, where PostgreSQL gives 23503.
- A view that reads itself gets 54001, not 42P17, and a cursor that fetches from or closes itself gets 34000.
- A function needs EXECUTE even in a CASE arm that is constantly false, and a view's owner needs SELECT even for a column that is not read.
