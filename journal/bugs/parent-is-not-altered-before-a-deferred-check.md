# A parent can't be altered while its child awaits a deferred check

Area: statements. Kind: promise. Outcome: left.

Newly found, by random transactions beside PostgreSQL. After an INSERT into a child with a deferred foreign key, changing the type of another
column of the parent gets 55006. PostgreSQL allows it. Nothing is lost, and it needs no spill. The cause was not looked into, for lack of time.

`tests/known-issues/statements/parent_is_not_altered_before_a_deferred_check.py` shows it.

DETACH PARTITION also gets 55006 while a row of that partition awaits a deferred trigger. The same script shows it.
