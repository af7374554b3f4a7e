# Thousands of clients at an empty sequence stopped the cluster for good

Area: hangs. Kind: stop. Outcome: fixed.

28,800 clients began at once on 48 machines, with ordered ids. 700 transfers were done in a minute, and it went on after the clients had left.

Each client that found the dispenser empty waited for the stocker under a shared lock. A grant looks at all holders, so letting them in held one thread for 3 s, and its node was evicted
again and again. A stock that lasts over a second is followed by a smaller one, so each round served 32 of them.

Now one connection of each shard takes that lock, and the others wait for it. And a stock is as large as the crowd that was turned away before the last.

**Test.** `a_crowd_is_served_by_the_second_stock_however_long_each_takes`, in `compute/protocol/src/dispenser.rs`.
