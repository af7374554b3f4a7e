# Forgotten prepared transactions outgrew the nodes' memory

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/prepared_transactions_keep_the_cluster_down.py`. The nodes were killed, and again at each start.

**Cause.** A locked page stays cached, and only the number of prepared transactions had a limit.

**Fix.** A node that is past its memory refuses PREPARE with 53200, while any transaction has been prepared for over a second.

**Test.** `two_phase::forgotten_ones_do_not_take_a_node_ever_further_past_its_memory`.

**Cost.** None. The pages still stay cached, so if nodes die, those that are left need room for all of them.
