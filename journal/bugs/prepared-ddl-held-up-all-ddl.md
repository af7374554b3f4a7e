# A prepared transaction with much DDL held up unrelated DDL

Area: schema-changes. Kind: stop. Outcome: fixed.

The manual of `69d893fa` said so. It showed once the definitions took over a 256th of the room that was left for them.

**Cause.** Those who weigh the catalog take turns, and such a transaction kept its turn until it was finished.

**Fix.** It keeps it until its record is committed. Later ones weigh the definitions in that record.

**Test.** `shortages::prepared_definitions_count_towards_the_bound_and_hold_up_no_others`.

**Cost.** A weighing reads the records of prepared DDL, and counts an altered definition twice until that is finished.
