# Subscripts in an INSERT, many joins and doubled rows ran past the timeout

Area: hangs. Kind: stop. Outcome: fixed.

Listed without a script. An INSERT searched its whole list of columns for each subscripted one, and now uses a set.
Each of a chain of CTEs could double the fields of a row type, which comparing types then visits, so an expression's
type may now have 100,000 fields in all (54001). The search for an order of joins stops comparing once the statement
is interrupted.

Tests: `cluster/greedy_clients.rs::no_statement_outlasts_its_timeout`, in which the first two were seen to fail before
their fixes, and `cluster/growth.rs`.

The join was not reproduced: 400 tables ended within the test's patience before that change too.
