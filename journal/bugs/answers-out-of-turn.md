# An answer was made up, or held back

Area: clients. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`, in two ways.

- `answers/error_after_ready_hangs_the_connection.py`: when a page did not come for 30 s, a write in an open transaction was told "UPDATE 1" unchecked. An error followed the ReadyForQuery, and ROLLBACK was then ignored.
  Only a second run takes such output back, and that one would wait as long again. Now the output is dropped and the connection ends with the error. No other error follows a ReadyForQuery either.
- `answers/answer_waits_for_a_later_request.py`: a speculating transaction kept the answers that a Sync or Flush had asked for, in the hope of a COMMIT further on in the input. They then waited for as long
  as a later request waited for a lock. Now they are sent when they are asked for.

**Cost.** A pipeline with a Sync after each statement makes a round trip for each, as if the client had waited. One with a single Sync is as fast as before.

**Tests.** `cluster/refusals.rs`, and `protocol/extended.rs::an_answer_is_sent_while_a_later_request_waits`.
