# An array could end at subscript 2147483647

Area: SQL. Kind: wrong. Outcome: fixed.

A literal, `||`, `array_fill` and an assignment each made such an array. PostgreSQL gives 54000, since it also needs the subscript after the last.

**Cause.** The limit in `Array::size_of` was off by one.

**Fix.** It is PostgreSQL's. Prepending at the least subscript gets its 22003 too. A stored array is read without limits, as before.

**Test.** The end of the differential script `newer/features.sql`.
