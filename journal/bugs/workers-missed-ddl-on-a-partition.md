# Workers wrote to a partition by its old definition, or dropped its new triggers

Area: bulk. Kind: loss. Outcome: fixed.

`large-statements/workers_use_a_partitions_old_definition.py` and `large-statements/workers_drop_a_partitions_new_triggers.py`, from the review of
`69d893fa`. DDL came to a partition that a large write had not reached. The rows then went to a truncated tree or to the default partition, were
missing from a new index, broke a new key, or fired no trigger.

**Cause.** A worker compared its own catalog's stamp with the one in its leader's layout, though stamps are unique only in one process. If they
happened to be equal, it kept the old definitions. If not, it bound the new ones, which no one had judged fit for workers, and threw their triggers away.

**Fix.** Only the leader binds. For each team it binds the partitions as they are, and asks again whether they suit. A worker only enters the table locks.
`Delegation::accept` already refused a piece unless the leader could enter those at the schema version of the hiring, and that is now the version of the
definitions too. A stamp is never sent, and a piece that has queued a trigger or a cascade fails. The parts of a COPY share the statement's agenda, so a
trigger that comes in mid-load fires at the end, and not after each 12 MB.

The worker could have compared definitions instead. But a layout depends on much besides its table: ancestors, children's keys, publications and domains.

**Test.** `ddl_in_mid_write.rs` among the cluster tests, which failed before the fix.

**Cost.** The rest of a statement runs on one thread if DDL commits just while it hires.
