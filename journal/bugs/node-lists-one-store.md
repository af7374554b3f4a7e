# A list that named one store of three was taken for a quorum

Area: stores. Kind: loss. Outcome: fixed.

`stores/node_lists_one_store.py` showed it, for a node and for a restore.

One store and three are both one group, and nothing else was compared.

Every reply now says whether its store is alone, and the quorum client uses no store that disagrees with its list. Above that, a node asks the stores before it
joins, and every command does in one place (`ask_stores`), which also refuses a list that is out of order or lacks a group. A first fix let the node join and then
exit, which cost the others a recovery.

Tests: `lists.rs` in the store's tests, and the cluster test `lists_of_stores.rs`. A node's start takes one more round trip.

With the fix taken out again, a test named here was seen to fail. `lists_of_stores.rs` fails on `01ec486`, at its first command.
