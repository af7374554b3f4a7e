# A text of millions of tokens took a gigabyte before it was refused

Area: hangs. Kind: stop. Outcome: fixed.

Newly found. The limit on tokens was checked after the whole text had been scanned, and a routine's body had none.
Bodies now have the same limit, and a text above 2 MB is scanned in ever longer parts, so the scan ends soon after the
limit. Such a text is scanned about five times over.

Test: `cluster/shortages.rs::a_text_of_too_many_tokens_is_refused_before_all_are_read`. It failed against `01ec486`.
