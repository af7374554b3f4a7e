# A volatile set in a select list was made once for all rows, or for rows that a join dropped

Area: statements. Kind: wrong. Outcome: fixed.

`SELECT new_numbers(2) FROM accounts` gave every account the same two numbers. With a join, `pay_each(a.id)` could run
for accounts that the join then dropped, and `jsonb_array_elements(a.tags)` could fail on one. With ORDER BY and LIMIT
it ran for all rows.

**Cause.** The sets of a select list were one more side of an inner join, which the planner was free to hash or to
move.

**Fix.** They come after all of the query's joins, a volatile one is run for each row, and it comes after the sort
unless the order needs it.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/set-functions.txt`.
