# A consumer that had caught up was told of damage

Area: feed. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `feed/caught_up_consumer_gets_xx001.py`.

**Cause.** A segment was freed once its end was confirmed and the next was listed. A reader stays in the old one until the stream grows, and took its absence for damage.

**Fix.** It goes on at its slot's confirmed position, which is that segment's end.

**Test.** `a_reader_passes_a_freed_segment_only_if_it_has_confirmed_it`, in `feed/src/reader.rs`, tests only that step. The race takes gigabytes of stream.

**Cost.** None.
