# Four rare statements silently differed from PostgreSQL

Area: statements. Kind: wrong. Outcome: fixed.

Testers found them, by comparing with PostgreSQL.

| What showed | Cause | Now |
|---|---|---|
| A volatile function left of BETWEEN or IN ran once | The operand was shared, where PostgreSQL copies it | It is bound again for each test |
| CASCADE took only a domain's default | It was treated like a column's | The domain goes |
| `attgenerated` was `s` for a virtual column | Older `pg_dump` takes `v` for a default | It is `v`, but for a dump |
| `pg_operator` was empty | A stub | It lists the built-in operators, with their types |

**Test.** The ends of the differential scripts `corners.sql` and `features.sql`.

**Cost.** A stored text with such an operand calls it more often than before.
