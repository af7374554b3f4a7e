# A few things are allowed that PostgreSQL denies, and give nothing away

Area: privileges. Kind: wrong. Outcome: no bug.

These came up beside PostgreSQL. None lets a role read or change what it otherwise could not.

- A foreign key is checked, and its actions run, even if a table's owner has revoked its own privileges. It could grant them again.
- A role can be dropped while it owns temporary tables in another connection, which [no one else can see](../../docs/compatibility.md).
- `btree_gist` can be dropped under an exclusion constraint, which does not need it here.
- DROP ... CASCADE of a function takes a domain's default that calls it, where PostgreSQL takes the whole domain.

Two more differences are ones that PostgreSQL does not promise either. A prepared statement reads an enum's literal again after RENAME VALUE,
as PostgreSQL does whenever it plans anew. And an import can fail, with an error, on a check that reads another table, as `pg_restore` can.
