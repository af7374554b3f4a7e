# GIN indexes of hashed terms

Formance and Blnk put GIN indexes on `jsonb` metadata, and their migrations fail without them.
Accepting the statement and building nothing would have passed their tests, and then scanned in
production.

PostgreSQL's GIN has its own page format, with compressed lists of rows and a pending list. Here a
new kind of page would need its own sharing, recovery and old versions. So an entry is an ordinary
index key, a term followed by the row's key, and a row simply has several. Snapshots, online builds
and backups work unchanged. The price is space, and one write for each term.

A term is a hash, for both operator classes. It has a fixed size, so no document exceeds the limit
on keys. Collisions cost only time, since each row that is found is checked.

A search for `{"kind": "fee", "order": 123}` has a common term and a rare one, and the planner can't
tell which is which when they are parameters. Intersecting would read all of the common list. So the
lists are read side by side in growing batches, and the first that ends wins. That reads a small
multiple of the shortest list. None of this has been timed against PostgreSQL.
