# On full disks, reads hung

Area: stores. Kind: stop. Outcome: fixed.

`stores/full_disks_reads.py` showed it.

A read that met one store without the page began to write it back, ignored the third answer, and waited for a write that full stores passed over, even one that already had the version.

The third answer now counts, a write that needs no space is acknowledged, and a write-back may draw on the reserve.

Test: `a_page_that_one_full_store_lacks_can_be_read_from_any_two`.

With the fix taken out again, a test named here was seen to fail.
