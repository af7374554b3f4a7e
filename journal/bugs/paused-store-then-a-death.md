# A store that was paused does not serve again if another dies

Area: stores. Kind: stop. Outcome: left.

The review of `69d893fa` found it: `paused_store_then_a_death.py`. Two good stores serve nothing.

**Cause.** A store that was silent for five seconds is written off, and then needs both peers to return.

**Not fixed.** With three stores, letting it return beside one peer can lose a commit ([the argument](../written-off-store-needs-both-peers.md)). With more, [the register](../the-stores-register.md) lets it return.

**Test.** `tests/known-issues/stores/paused_store_then_a_death.py`, which is expected to fail.
