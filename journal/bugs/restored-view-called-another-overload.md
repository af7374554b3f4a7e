# A restored view called another overload, if only a domain told the two apart

Area: statements. Kind: wrong. Outcome: fixed.

Found while trying `answers/upgrade_leaves_old_definitions.py` without an upgrade. A view called `kind(code)`, and `kind(text)` was added later. After a dump and a restore it called that.

**Cause.** A definition's text got the casts of its calls' arguments, but none to or from a domain.

**Fix.** Views, function bodies, defaults, policies and triggers get those too.

The other kinds were tried, and each broke something that works. A cast to a domain of a limited length cuts a value that
the call turns down with 22001. One to a domain with a collation overrode the argument's COLLATE. A table's check with the cast no longer matched its parent's older text, so ATTACH PARTITION failed.
So those get their casts [only when they are printed](printed-definition-meant-something-else.md).

**Cost.** The texts of new views have more casts, as in PostgreSQL.

**Test.** `dumps::a_dump_keeps_the_calls_that_a_domain_decides`. The scenario `domains-in-stored-calls.txt` shows that the casts change no answer.
