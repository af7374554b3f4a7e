# Three details of definitions gave another answer here

Area: statements. Kind: wrong. Outcome: fixed.

Found beside PostgreSQL.

- `pg_roles.rolconfig` and `pg_user.useconfig` were null. They now show the role's settings.
- The schema in an identity column's SEQUENCE NAME was ignored. One that is not the table's now gets PostgreSQL's error.
- A volatile function in CREATE TABLE AS did not see the rows stored before it, since the loader kept them aside. Such a query now stores
  its rows one by one, at the speed of INSERT ... SELECT. Other queries keep the loader.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/details-of-definitions.txt`.

Smaller differences remain. Each refuses a statement, gives another error, or allows what shows no hidden value and breaks no constraint:

- `security_invoker = 'yes'` and `= t` get 42601.
- ON CONFLICT DO UPDATE gets 42501 for a row that a policy hides even if its WHERE is false.
- A view that reads itself gets 54001, not 42P17, and a cursor that fetches from or closes itself gets 34000.
- A function needs EXECUTE even in a CASE arm that is constantly false, and a view's owner needs SELECT even for a column that is not read.
