# A running routine's variable kept a label's old name

Area: statements. Kind: wrong. Outcome: fixed.

A lead of the review of `69d893fa`. After RENAME VALUE, a variable cast to text gave the old name, which might be another label's by then.

**Cause.** A value holds its label's name, and a routine renewed only its variables' types after DDL.

**Fix.** It renews the labels in them too, also in arrays and records. The rows of a query that is already running keep the names that it began with.

**Cost.** After DDL a running routine walks its enums and records once.

**Test.** The scenario `renamed-labels.txt`.
