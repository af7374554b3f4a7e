# A timeout at a transaction's first spill made it lose its own later updates

Area: large-transactions. Kind: loss. Outcome: fixed.

A tester had a statement time out beneath a savepoint, just as its transaction first outgrew its memory. The transaction went on and committed. Of 40,000 rows that it had updated twice, 256 lacked an update.
A cascade left orphans, and a duplicate key was taken. It needed no fault.

**Cause.** A spill begins by making a writer's name and locking its outcome key. When that was interrupted, the next spill made another name. But the node kept the first, and sent it with each lock. So a row that was locked again came without the transaction's own intents.

**Fix.** The node goes by the last such lock. Nothing has been spilled under an earlier name.

Test: the scenario `intents::a_writer_that_begins_again_under_a_new_name_gets_its_own_intents_back`.
