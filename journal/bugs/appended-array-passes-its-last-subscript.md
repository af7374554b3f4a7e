# An array that grew in place could pass the last subscript

Area: SQL. Kind: wrong. Outcome: fixed.

In PL/pgSQL, `a := a || more` gave subscripts above 2147483647, where the same expression in a query gets 54000.

**Cause.** Appending in place built the array itself near that limit, without the operator's check.

**Fix.** Near the limit, the assignment takes the ordinary way. That lacked the check for a single element, and now has it.

**Test.** The last two statements of the differential script `procedures.sql`.
