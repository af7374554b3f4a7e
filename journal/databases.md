# Several databases, and nothing below the catalog knows

A bank needs one database, but nearly every test suite begins with CREATE DATABASE, and many copy a
template for each test.

Table locks and trees are named by object ids. There were two ways to keep databases apart:

1. **Add the database to every name,** as PostgreSQL does. A copy of a template could then keep its
   ids. But each table lock, message and cache key would grow, on the path of every transfer.
2. **Keep ids unique in the whole cluster.** Nothing below the catalog changes. A copy must give
   every object a new id, and fix every reference to it.

We chose the second, without building the first. The risk was a forgotten reference, now or when
someone adds a field. So a definition is renumbered through its serialized form (`renumbered` in
`catalog/src/database.rs`), and no list of fields has to be kept up.

So a table's oid differs from its template's, and copying costs as much as loading the rows.
