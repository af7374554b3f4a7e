# A second process that took itself for a store became a second leader

Area: stores. Kind: stop. Outcome: fixed.

Listed without a script. A process whose `--stores` names itself in another's place recovered that voter's record from the others, and took part in its name.

Each process now draws a number, and a voter takes calls in a store's name only from the one that answers at that store's address. Logs and pages already sent their answers only there.

Test: `a_second_process_that_takes_itself_for_a_voter_has_no_say`.

With the fix taken out again, a test named here was seen to fail.
