# Near the memory limit, savepoints took the square of their number

Area: hangs. Kind: stop. Outcome: fixed.

A transaction with 200,000 savepoints did not finish in 40 s. In a shortage a connection is weighed before and after each statement,
and that went through the settings of every savepoint, though nearly all are the same ones. A savepoint now knows where its run of
equal settings begins, so a run takes one step.

Nor could a query string of savepoints be cancelled once it was parsed: only statements that read or write looked for a cancel, or let
other connections of the thread run. SAVEPOINT now does both.

The weighing still takes a step for each named statement, portal and channel, and for each savepoint with settings of its own. The
connection's share bounds how many it can add during a shortage. So 12,000 savepoints with a SET before each still take half a minute then,
but can be cancelled.

Tests: `limits::a_shortage_does_not_make_each_statement_weigh_every_savepoint` among the protocol's tests, the one after it, which
shows that such settings still count, and `a_cancel_ends_a_query_string_of_savepoints`.

Reported with it, and no bug: 40,000 LISTENs in one transaction took 17 s on a busy machine. The time is in the commit, which takes a
table lock for each new channel in turn. It grows in proportion (0.6 s for 5,000, 1.1 s for 10,000, 2.9 s for 20,000, 6.2 s for 40,000),
and a cancel ends it at once. PostgreSQL takes 0.6 s for 20,000.
