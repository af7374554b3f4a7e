# A primary key that was added to a parent let its children keep NULLs

Area: statements. Kind: wrong. Outcome: refused.

In PostgreSQL, ADD PRIMARY KEY without ONLY makes the key's columns NOT NULL in all tables that inherit them. Here only
the parent changed, so a child took NULLs, and a query of the parent showed them.

SET NOT NULL on such a parent was already refused. Now so is ADD PRIMARY KEY without ONLY, unless it names columns that
are NOT NULL in every child.

**Test.** The end of `scenarios/unlike/refusals.txt`.
