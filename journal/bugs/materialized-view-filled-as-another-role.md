# An import filled a materialized view with the rights of an inner view's owner

Area: access. Kind: stop. Outcome: fixed.

Found by a test of the fix for [stored code](stored-code-escapes-confinement.md), which caused it: `access/import_fills_a_materialized_view_as_another_role.py`. The import failed at its end with "permission denied".

**Cause.** Under `confine_code` a view's owner stands in for the invoker, and did so in a refresh too.

**Fix.** While a materialized view is filled, its owner is the invoker. Only what may write is confined to an inner view's owner: volatile calls and sequences (`Binder::author_of_call`).

**Limits.** A volatile function that such a view calls still has only the rights of the view's owner, and so has a view that a function's body reads.

**Cost.** As in PostgreSQL, whoever builds a materialized view on another's view lets that role choose what it reads.

**Test.** `views_fill_a_materialized_view_with_what_its_owner_reads_but_write_nothing_as_that_role` in `cluster/confinement.rs`.
