# A join of wide rows took gigabytes on every node

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/join_of_wide_rows_exhausts_every_node.py`. Reads were batched by count, and a reader can't know the
size of what it asks for.

A read that is one of many now says so, and the owner holds back any row above 32 KiB: a point read is told its size,
and a scan stops short of it. The reader's node asks again for 4 MB at a time. Scans and joins use
`Request::ReadSome`, which returns after the first such helping, so the reader holds little too. Rows above 32 KiB
cost a second round trip, and scans of them go a leaf at a time.

Test: `cluster/shortages.rs::wide_rows_are_read_a_few_at_a_time`. It failed against `01ec486`.
