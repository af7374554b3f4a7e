# A row that a function inserted into a table during its large load was lost

Area: bulk. Kind: loss. Outcome: fixed.

Listed without a script, and reproduced: CREATE TABLE AS of 2,000 wide rows, whose function adds one more, ended with 2,000. Its sibling: a
default that counts the table's rows did not see those of its own COPY, and gave 23505.

**Cause.** A private load copies the table to new trees. A function went on writing to the old ones.

**Fix.** A load that calls a user's function never goes private: it makes ordinary writes, 4 MiB at a time. A COPY whose default is a
volatile function, or whose WHERE calls one, goes row by row.

**Test.** `a_function_may_use_the_table_that_is_being_filled` among the cluster tests of `bulk_steps.rs`, which failed before the fix.

**Cost.** Such loads write each row twice, and under SERIALIZABLE are limited to 64 MiB. That includes a materialized view whose query calls
a user's function.
