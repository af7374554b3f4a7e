# A cluster whose stores had been replaced did not start at new addresses

Area: operations. Kind: stop. Outcome: fixed.

A tester replaced two stores, stopped the cluster, and started it with other addresses or other names for them. Every store waited to be told where the others were.

**Cause.** A displaced store uses no address from its disk, and took a place in `--stores` for an id. Removed stores leave gaps in the ids, so some member always seemed unlisted.

**Fix.** If the list has the store itself and is long enough for all members, it looks for the members at the listed addresses, and learns from their answers who is where. The order no longer matters.

Test: cluster `stores_whose_ids_have_gaps_start_at_new_addresses_in_any_order`. It costs nothing.
