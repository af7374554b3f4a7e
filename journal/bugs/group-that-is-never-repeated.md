# A group under `{0}` gave the whole match

Area: statements. Kind: wrong. Outcome: fixed.

A test of [an earlier fix](groups-of-a-regular-expression-take-gigabytes.md) found it: `small_sql_differences.py`. `substring('ab' FROM '(x){0}ab')` gave `ab` for NULL.
That fix also refused 60 groups over a line of 100 kB, which is quick.

**Cause.** The library drops such a group, so the pattern seemed to have none. And each eight groups counted as a whole search.

**Fix.** The translation notes the groups, so this one gets 0A000 like any repeated group. Each 64 count as a search.

**Cost.** None.

**Test.** `limits::a_long_line_is_split_into_groups_and_no_group_is_forgotten`.
