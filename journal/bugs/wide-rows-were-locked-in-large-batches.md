# Locking wide rows fetched hundreds of them at once

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, as a sibling of the join of wide rows. Locks were batched by count, and each brings its whole row. FOR UPDATE
on 100 rows of 4 MB took their owner to 676 MiB. A batch now ends once its scans have passed 16 MB of rows, and the owner
stays at 321. A transaction that deletes or updates them all still takes its own node to 800 MiB while it spills, or gets 53200.

Test: `cluster/shortages.rs::wide_rows_are_locked_a_few_at_a_time`.
