# Whether rows that were loaded before their table was published were sent depended on their number

Area: moving. Kind: loss. Outcome: fixed.

Found by the test of the first fixes of the feed (`feed/load_before_publishing_is_lost.py`). After a COPY and then ATTACH PARTITION in one transaction, 3,000 rows were sent, and 60,000 were not.

**Cause.** Publications applied as of the commit, but a large load decided at its start whether to fill private trees.

**Fix.** A change is judged when it is made, as in PostgreSQL, so neither load is sent. The script wanted both sent, by the rule that this replaces, and so misjudges the fix. The test is as strict: both sizes must give the same events.

**Test.** `a_change_is_sent_only_if_its_table_is_published_when_it_is_made` in `cluster/feed/losses.rs`.

**Cost.** That of [recording events](../recorded-events.md).
