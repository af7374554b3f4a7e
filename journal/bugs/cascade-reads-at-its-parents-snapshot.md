# A STABLE function in a cascade saw the parent that had been deleted

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found. ON DELETE SET DEFAULT with a default that looks for a parent chose the deleted one, and the DELETE failed with 23503. A child's STABLE
BEFORE trigger or check saw it too.

**Cause.** The action borrowed the view of the statement that caused it. In PostgreSQL it is a statement of its own.

**Fix.** It has a view of its own.

**Test.** `alone/cascade-is-a-statement.txt`.
