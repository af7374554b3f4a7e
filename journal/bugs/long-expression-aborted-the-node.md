# A long expression overflowed the stack, and aborted the node

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/long_expression_aborts_node.py`. The depth of a tree was estimated from its tokens, and `t.and` fooled
the estimate. The stack was sized by that estimate, at 8 KiB a level, where decoding takes 11.

The estimate is gone. The tree is made on a stack that fits the deepest tree that the library gives for so many
tokens, and its real depth is measured there. Functions that call each other may use only half of a thread's stack,
now 128 MiB, so the last of them still has room for the deepest statement. Statements of over 900 tokens pay for one
more walk of their tree.

Tests: `cluster/greedy_clients.rs::a_long_expression_is_answered_or_refused`. It failed against `01ec486`. And
`cluster/growth.rs`, which `scripts/grow-sql` also runs against the release build.
