# `accept-loss --without N` also accepted two bad disks, in any slice

Area: stores. Kind: loss. Outcome: fixed.

A lead of the review of `69d893fa`, without a script. It was real: of six stores, giving up a dead one let a wiped and a rolled-back disk in the other three serve, without a word.

**Cause.** One flag in every booting share meant three things: skip these stores, wait for no witness, and ignore two bad disks.

**Fix.** `replica/waiver.rs` keeps them apart. `--without` excuses the named stores, as sources and as witnesses, and nothing else. The form without it accepts bad disks, and excuses no store.
That form may now be run while a store that was given up is still away.

Tests: store `accepting_loss::giving_up_a_store_accepts_no_bad_disks_elsewhere`, and cluster `accepting_loss`. The cost: a dead store and two bad disks take two commands.
