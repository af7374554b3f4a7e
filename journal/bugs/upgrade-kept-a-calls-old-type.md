# An upgrade kept a call's old type in indexes and views

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fixes (`answers/upgrade_keeps_a_calls_old_type.py`). A unique index took 35.035 for a duplicate of 35, and REFRESH got 0A000.

**Cause.** A polymorphic default now widens its call, and the stored types of indexes' parts and views' columns stayed.

**Fix.** An index takes the new type when it is rebuilt, a view at the first connection, and a materialized view at its next REFRESH.

**Test.** `its_indexes_and_materialized_views_take_the_wider_type_of_a_call`.

**Cost.** That one REFRESH keeps readers out, even if CONCURRENTLY. While an earlier release's function has such a default, each login binds the views that call it.
