# Over a slow link, a catch-up sent its data many times

Area: stores. Kind: stop. Outcome: fixed.

Listed without a script. Six questions were under way, each with an answer of a megabyte, and each was repeated every 400 ms while the answers queued.

A question is now repeated only if a later one has overtaken it, or if it is the next and nothing has come. If both copies are then answered, the waits double.

Test: `a_slow_link_does_not_make_a_peer_send_everything_many_times`.

With the fix taken out again, a test named here was seen to fail.
The test's first form had no bound, and then filled 30 GB of memory with repeats.
