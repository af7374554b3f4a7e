# Fields that serde skipped were lost on the way to workers, and into a template's copy

Area: bulk. Kind: wrong. Outcome: fixed.

From the review of `69d893fa`:

- `large-statements/workers_fill_an_index_too_early.py`: workers added entries to an index that took only deletions so far. An older statement left them
  behind, and the finished index counted rows that were gone.
- `large-statements/workers_forget_a_calls_types_and_collation.py`: a polymorphic function ran as it was compiled for another type, and summed the wrong column.
  One with text arguments compared them by bytes.

Its test found one more: workers accepted an enum's label that was not committed.

**Cause.** One `Serialize` was the stored form, the message and the copy. To keep the first readable, nine later fields had `#[serde(skip)]`.

**Fix.** [Serialization is whole](../whole-definitions.md), and only `Stored` leaves those fields out.

**Test.** `whole_definitions.rs` among the cluster tests, which failed before the fix. `sql/types/tests/skipped_fields.rs` fails for any new `skip`.

**Cost.** In messages, a byte for each enum value and two for each record. Those are of a new format.
