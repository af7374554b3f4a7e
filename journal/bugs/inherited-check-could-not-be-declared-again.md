# A child could not declare a check that it inherits

Area: schema-changes. Kind: promise. Outcome: fixed.

An independent test of imports saw it, and kept no script. pg_dump declares such a check again, and the import then said that its new target already had the table. A partition got 42710 too.

**Cause.** CREATE TABLE took the inherited check for another constraint of that name.

**Fix.** A check with the name and the text of an inherited one is merged with it.

**Cost.** None.

**Test.** The scenario `checks-declared-again.txt`.
