# A statement that had queued could take twice its `statement_timeout`

Area: hangs. Kind: promise. Outcome: fixed.

Found by reading. The timeout ended the wait for admission, and then began again. Such statements also ran outside the limit, just when the node was most overloaded.

**Fix.** The wait counts for the first statement that is not a BEGIN.

**A sibling.** A cancel request during that wait failed a BEGIN whose text was not cached, in the parser. Statements that had been sent behind it then ran outside any transaction.
Short texts are now parsed to the end.

**Tests.** The last two in pgwire's `protocol/turnstile.rs`.
