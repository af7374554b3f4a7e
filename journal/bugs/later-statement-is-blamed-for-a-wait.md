# A statement got 40001 for a row that it had never waited for

Area: fast-paths. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `locks/later_statement_fails_for_a_row_it_never_awaited.py`: its row was replaced while an earlier statement of the batch waited.

**Cause.** A row counted as awaited once its request *could* wait, also if the owner turned that away on arrival. And a list of keys took any earlier wait of the request for its own.

**Fix.** The owner says whether the request was in the queue (`Outcome::TooLate`), and `Awaited` names the row that was waited for instead.

**Test.** The scenario `racing/rows-of-its-own-moment.txt`. **Cost.** None.
