# A transaction manager was not told why its connection ended

Area: clients. Kind: promise. Outcome: fixed.

Found by a test of [the fix](xa-manager-gives-up.md): `access/manager_is_not_told_why_its_connection_ended.py`. A connection that had ever prepared a transaction
got 08007 in place of 57P01 or 57P05, though nothing was left to decide.

**Cause.** Nothing cleared the mark of a manager's connection.

**Fix.** A connection that has finished each transaction before preparing the next, and no other, gets the cause's own code. Any other manager may send a decision next, and
would take that code for "rolled back". It still gets 08007, whose message now names the cause. It costs a name for each connection.

**Test.** `a_manager_is_told_why_it_is_ended_unless_it_may_send_a_decision_next` in `protocol/drains.rs`.
