# A name whose first address was silent could never be called

Area: stores. Kind: stop. Outcome: fixed.

Newly found, as a sibling of [the slow lookup](slow-lookup.md). A name's addresses were tried in turn, within one limit of 900 ms. If the first dropped its packets, as an IPv6
address behind a firewall may, the second was never tried. They now race, each with a start of 50 ms on the next.

Test: `a_silent_address_does_not_hide_the_next` in `net/src/connect.rs`.
