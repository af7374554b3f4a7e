# A parent could not be altered while its child awaited a deferred check

Area: statements. Kind: promise. Outcome: fixed.

Found by random transactions beside PostgreSQL (`parent_is_not_altered_before_a_deferred_check.py`). After an INSERT into a child with a deferred foreign key, changing the type of another
column of the parent got 55006. So did DETACH PARTITION while a row of that partition awaited a deferred trigger.

A child's check holds only the key's values, and finds the parent's tree when it runs. So it now stands in the way only if the values of the key change.
DETACH takes the inherited triggers away, and their deferred calls with them, as PostgreSQL does.

Test: `alone/ddl-before-deferred-checks.txt`, against PostgreSQL.
