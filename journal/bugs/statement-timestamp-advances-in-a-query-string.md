# `statement_timestamp()` advances within a query string

Area: statements. Kind: wrong. Outcome: left.

PostgreSQL takes the time once for each message. So all statements of one string have one `statement_timestamp()`, which is also the
`now()` of every transaction that begins in it. Here `Session::start_statement` takes it for each statement.

It was left because more hangs on that time than the function. A transaction that runs again takes a new one, and
[the guard of the clock](clock-is-read-ahead-of-an-insert.md) notes for each statement whether its time was taken ahead of a lock.
Both would have to change with it.

`tests/known-issues/statements/statement_timestamp_advances_in_a_query_string.py` shows it.
