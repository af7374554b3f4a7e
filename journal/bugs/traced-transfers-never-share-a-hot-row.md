# Traced transfers never shared a hot row

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it. In `traced_transfers_never_share_a_hot_row.py`, a tracer's comment on each statement took the rate to a tenth or a twentieth. `benchmarks/neighbours` found the same of literals, as in `pipeline+literals`.

**Cause.** A thread kept statements by their exact text, and with them their plans and habits. Only a simple query with a literal went by a template. So each such Parse was the first of its kind, and took the hot row for itself.
A simple query was also parsed anew if its comment came after the semicolon, or it had no literal. And a COMMIT with a comment was not seen to be one.

**Fix.** A Parse goes by its template too, once eight other texts have had that (`session/src/templates.rs`). It keeps its own text for logs and views, and its literals' values. It is parsed as written for any error, and when it must be bound again.

**Test.** `templates::what_is_learnt_of_one_text_serves_the_others`, in pgwire. The tests of second runs had told their cases apart by comments, and now do so by blanks.

**Cost.** None for a text that does not change. The ninth of several fixed texts that differ only in literals is read at each Parse.
