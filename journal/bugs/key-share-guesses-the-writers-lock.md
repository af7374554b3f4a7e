# FOR KEY SHARE guessed under which lock a version was written

Area: fast-paths. Kind: wrong. Outcome: fixed.

Tests of [the earlier fixes](key-share-blames-the-holder.md) found it, with `locks/key_share_misses_a_holder_that_has_ended.py`, `locks/key_share_blames_an_idle_holder_for_the_next_write.py`
and `locks/key_share_shows_half_of_two_transfers.py`: a payment was booked on a closed account, a sum showed half of a transfer, and inserts got needless 40001s.

**Cause.** Nothing recorded that a row's writer had held it FOR UPDATE. A statement went by whom it had waited for.

**Fix.** Such a write leaves a mark beside the row, as a deletion does ([the options](../seized-rows.md)). FOR KEY SHARE and a foreign key's check look at it if the row has changed
since their snapshot. The guessing is gone, and with it the 40001 under READ COMMITTED.

**Test.** The scenario `together/seized-rows.txt`, which has PostgreSQL's answers.

**Cost.** One more key in the commit for each row that is updated under FOR UPDATE, and a round trip for its claim if the commit had none to make and takes no early timestamp.
Such a commit logs whole rows where it could have logged edits. FOR KEY SHARE takes one or two more round trips for a row that has changed. None of this was measured.
