# A dump made domains, views and procedures before what they need

Area: moving. Kind: wrong. Outcome: fixed.

Newly found, by the round trip of `dumps.rs`, which was seen to fail for each. `psql` goes on after an error, so the restored database lacked the object and all that used it.

- A domain's default did not show in `pg_depend`, so the domain came before its function or sequence.
- A view that names an index as a `regclass` came before the index.
- A view that groups by a primary key was known for one by its text, which missed `GROUP BY 1` and aliases. The binder now notes the key. Views from before still go by their text.
- A procedure with `BEGIN ATOMIC ... ON CONFLICT` could not be created before its index, where every dump puts it. As in PostgreSQL, the index is now looked for only when it runs.
