# What a node says when it turns a client away

**The problem.** 57P03 says "it did not commit", which spares a client the question of what happened. It was true of each request on the wire, and
still did harm three times: [an XA manager](bugs/xa-manager-gives-up.md) took it for "rolled back", [psycopg](bugs/drain-says-retry.md) reported it for
the statement before, and [PgBouncer](bugs/failed-reset-is-handed-on.md) ignored it. A drain sent it unasked, so it answered whatever came next.

| Option | Verdict |
|---|---|
| End idle connections with 57P01, as PostgreSQL does | pgjdbc turns that into XAER_RMERR too. Only class 08 gives XAER_RMFAIL |
| End them all with class 08, or without a word | Right, but each busy client of each rolling restart would be left with an unknown outcome |
| Say nothing unasked, and wait for each connection's next request | Every drain would take its whole grace, and must still end the silent ones |
| Wait a little, and then say 57P03 | A client that is paused between two requests of one call still pays twice |
| Judge a request by its statements, and a silent connection by what it could send next | Chosen |

**The choice** (`session/src/request.rs`). A request is work, a decision or tidying. Only work is refused. A decision that fails gets 08007, and tidying that fails
ends the connection with it. A drain waits 0.25 s for a request, so that busy clients get the definite 57P03. Nothing depends on that time: after it, 08007 goes to every
connection that could misread 57P03. We chose 08007 over 08006 since the manual already tells every program what to do about it.

**A wrong guess.** At first any tidying that timed out ended its connection. The simulator's clients met that with no fault (SQL seeds 20 and 30). Only DISCARD and RESET need it, since only they protect a pool's next client.

**What it can't see.** Tidying is known by its statements. A driver that follows a commit with a query of its own, within one call, still gets that query's 57P03.
So does a silent connection that has no named statement and has never tidied up before.
