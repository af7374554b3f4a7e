# A standby exited while it waited for a reader

Area: backups. Kind: promise. Outcome: fixed.

`backups/standby_dies_before_its_max_delay.py`. A turn that waited for a table lock looked like a node that did not answer. It was sent again every 20 s, and then given up.

A node now gives a sign of life every second during a turn, and drops the turn if its asker hangs up.

Test: `takeovers::a_turn_that_waits_for_a_reader_is_not_taken_for_lost`, seen to fail. It looks for the first repeat, to spare the wait for the last.
