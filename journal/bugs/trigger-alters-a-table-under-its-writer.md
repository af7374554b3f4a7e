# A trigger gave a table new trees under a COPY or a cascade

Area: bulk. Kind: loss. Outcome: fixed.

`bulk/trigger_ddl_under_a_writer.py`: "COPY 2" stored nothing, and indexes lacked rows.

**Cause.** COPY marked its table as in use only after the BEFORE STATEMENT triggers. A foreign key's action never did, and nor did a load
whose checks or defaults call functions.

**Fix.** All three mark it before any user's code runs, so the DDL gets 55006, as in PostgreSQL.

**Test.** `a_trigger_or_function_cannot_alter_the_table_that_is_being_written` among the cluster tests of `bulk_steps.rs`, which failed
before the fix.
