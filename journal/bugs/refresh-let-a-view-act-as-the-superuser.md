# A refresh let an ordinary role's view act as the superuser

Area: access. Kind: security. Outcome: fixed.

Found by a test of [an earlier fix](materialized-view-filled-as-another-role.md), which caused it: `access/refresh_lets_a_view_act_as_the_superuser.py`. Under `confine_code`, a view
beneath a superuser's materialized view wrote to the ledger, and kept another role's password verifier.

**Cause.** During a fill only volatile calls were confined. But a STABLE function may call a volatile one, and a confined call got its arguments from unconfined reads.

**Fix.** Such a view still reads as the filler, and so its code is *sealed* (`Binder::is_sealed`). Whatever a function is declared to be, within a sealed call the session refuses
every write, row lock, utility statement, and built-in with an effect. The other choice, to confine the whole view again, would have brought back the import's failure.

**Cost.** Under `confine_code`, a refresh gets 42501 if another role's view under it writes or uses a sequence. In return, its volatile functions now read as in PostgreSQL.

**Test.** `views_fill_a_materialized_view_with_what_its_owner_reads_but_write_nothing_as_that_role` in `cluster/confinement.rs`.
