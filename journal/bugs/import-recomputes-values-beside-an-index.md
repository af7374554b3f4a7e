# An import changed generated values beside an index, with only a warning

Area: moving. Kind: wrong. Outcome: fixed.

A fee's function called another, which had been replaced. An index of the table called a role's function, so the values [could not be read](import-recomputes-values-beside-a-check.md), and a booked fee of 10 became 20.

**Cause.** The import looked for signs of a change, and only in the functions that the column calls itself.

**Fix.** It now demands proof that nothing can have changed, and else stops for consent. It follows all calls through the parsed bodies. A body that is a string proves nothing, nor does one that reads a table, a setting or the clock.

**Test.** Cluster `import_differences::generated_values_that_cannot_be_compared_need_consent_unless_they_are_sure_to_be_the_same`.

**Cost.** Such a table needs consent if its column calls any PL/pgSQL function, changed or not, or one that is newer than the table. (The column's own age proves nothing: a change of type without a rewrite defines it anew.) A function that lost STRICT and was also granted looks only granted.
