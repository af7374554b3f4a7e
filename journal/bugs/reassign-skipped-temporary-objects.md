# REASSIGN OWNED passed over other connections' temporary objects

Area: locks. Kind: wrong. Outcome: fixed.

A tester found it. The old owner kept its rights, and could not be dropped.

**Cause.** Only its own connection has a temporary object's definition, and can change it.

**Fix.** The heir's definition lists the object (`catalog/src/temporary/heirlooms.rs`), and the connection and the register's readers go by that. Rewriting the register's row would have raced with the connection's end, and cost it a read after each DDL.

**Test.** `privileges::reassigning_reaches_the_temporary_objects_of_other_connections`.

**Cost.** A connection with temporary objects passes over the roles once for each new catalog. The list is an annex of the role's row, which release 0.6 ignores, and no temporary object outlasts a rollout.
