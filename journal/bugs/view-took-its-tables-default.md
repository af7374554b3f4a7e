# A write through a view stored the table's default, where PostgreSQL stores the view's

Area: statements. Kind: wrong. Outcome: fixed.

Random writes beside PostgreSQL showed that `UPDATE a_view SET c = DEFAULT` stores NULL there, and stored the table's
default here. A view's column has no default but its domain's. So an INSERT through a view also prefers a domain's
default to the table's, if the view shows that column.

**Cause.** The binder went straight to the table's column.

**Fix.** `Binder::target_default` knows of the view. A generated column may still be set to DEFAULT through a view, which
PostgreSQL [turns down](statement-that-postgresql-turns-down.md).

**Test.** The end of `scenarios/alone/columns-and-domains.txt`.
