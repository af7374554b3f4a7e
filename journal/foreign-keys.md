# One kind of obligation for both ends of a foreign key

**Problem.** Checking a parent must not block its increments, must work on the speculative path with
no round trip of its own, and must leave no orphan under any isolation level.

All of this was reasoned, and then tested against PostgreSQL's answers and by racing clients.

**The check is a key's existence.** The parent's row, or its entry in a unique index, is locked
`KeyShare`, or named in the commit's `required` rows. No value of the parent is read, so its balance
may be in escrow meanwhile. This needs the child's values to encode as the parent's do, so a key
between, say, integer and numeric is refused with 0A000.

**No generated queries.** PostgreSQL runs SQL for each check and action. That would have given the
planner's access paths for free, but each cascade would nest a statement, and a deep tree would
overflow the stack. Instead children are found by the best prefix of a key or index, and an action's
writes join the queue of the statement that began it.

**An obligation is a reference, not a row:** "this key has a parent, or no child". That is the same
for a written child and a removed parent, and is safe to check whatever was rolled back since. So
deferred obligations need no part in savepoints. They are kept even after SET CONSTRAINTS IMMEDIATE
has checked them, because a rollback to a savepoint can undo what made them hold.
