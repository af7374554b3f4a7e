# An import changed results without a word

Area: moving. Kind: wrong. Outcome: fixed.

Found by a tester. An outbox's consumer skipped new events; an INSERT without a list of columns swapped a child's values; a DELETE that had cascaded was refused; and code of PostgreSQL 18 ran as another role, missed an error, or read CST 14 hours off.

**Cause.** The inventory knew two spellings of a stored transaction id, and none of the rest. A dump puts inherited columns first, and foreign keys in the order of their names.

**Fix.** Foreign keys are made in the order in which the source fires them. The others are refused by name: any type that contains a transaction id, any default, rule or function that takes one, a child whose columns would move, and the three differences of 18.

**Cost.** More imports need consent. Ids that a client itself stores as numbers, and what clients do with an error's code, can't be seen.

**Test.** `import_differences::every_way_to_keep_transaction_ids_is_refused`, and the three tests after it.
