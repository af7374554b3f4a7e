# A cursor that can't scroll failed at MOVE 0, and allowed FETCH PRIOR at its start

Area: statements. Kind: promise. Outcome: fixed.

Found by comparing random sessions of cursors, savepoints and writes. PostgreSQL needs a step back only to show the
present row again, and turns down any other (55000). Now so does `Cursor::fetch`. FETCH LAST of such a cursor fails in
both, though PostgreSQL runs the query first.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/cursors.txt`.
