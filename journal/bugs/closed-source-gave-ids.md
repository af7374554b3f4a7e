# A closed source gave ids to a superuser

Area: moving. Kind: wrong. Outcome: fixed.

Found by a tester. After a cutover, PostgreSQL answered a superuser's `nextval` in a READ WRITE transaction, and tidepool gave the same ids again.

**Cause.** The fence was made of triggers, and none fires for a sequence.

**Fix.** While the source is closed, `pg_catalog.nextval` and `setval` have SQL bodies that ask the fence and then call themselves (`import/src/draws.sql`). The planner inlines such a body once,
and the inner call runs the built-in code, which PostgreSQL finds by its oid. The transaction that opens the source restores them.

| Not chosen | Why |
|---|---|
| Use each sequence up, by `setval` or MAXVALUE | A dump of the closed source would be wrong, and a source that is opened by hand would take no insert. No event trigger fires for ALTER DATABASE |
| Move each sequence far ahead | A short one has no room, and the ids collide later |
| A function of the same name earlier in the path | A role's own path passes it, and a way back's new defaults would depend on it |
| Admit no connection | The way back and readers need them |

**Wrong guess.** That a dump has nothing of `pg_catalog`. It has privileges there, so a REVOKE on a helper made the cutover find a changed schema.

**Cost.** Two built-in functions of the closed database are replaced. After an opening by hand, each draw costs a look at the catalog until the fence's schema is dropped. A call by the protocol's fast path is not planned, and so not refused.

**Test.** `closed_sides::a_closed_source_gives_no_ids_and_is_as_before_once_it_is_open`.
