# Demanding that the rate comes back

**The problem.** [A convoy that DDL kept alive](bugs/ddl-keeps-a-convoy-alive.md) cut payday to a tenth, and every check passed. They demanded only that each node commits again.

## In the simulator

| Option | |
|---|---|
| Compare the ordinary clients' rates in every seed | They work in rushes and dawdle in between, so they have no rate. It would also move every remembered seed. Not built. |
| Clients that never pause | They would cost several times as much for each simulated second. Not built. |
| **A mode of its own, with 32 clients that pause for 30 ms** | Chosen. They ask for some 700 commits a second, and a convoy passes about 100. A seed takes about 4 s of a busy core. |

Syncs take 4 ms, since the convoy needs a lock that is held for long. Few faults leave a queue behind, so half the seeds also hold the row for 0.5 s.
120 seeds passed. With `second_run_locks_its_increments` planted, 8 of 40 failed, six of them at a quarter of the rate or less. That switch is the convoy's second cause, with DDL on a table that the payers use.

**Wrong guess.** That any size of page would do. With 256 bytes, 2 of the first 24 seeds fell to 73 and 76% with nothing planted. In both, the DDL's own time grew as well. The trace of one showed each
load of the catalog scanning the growing list of recent DDL, a tiny page at a time. The mode now has pages of the shipped size, and both seeds pass. The limit of 80% was not changed.

## In the audit

`scripts/audit peak` compares medians of whole seconds, so one hiccup does not decide. A calm spell after a fault begins 10 s after that fault's end, and must reach 90% of the last one before it.
On a shared machine the rate drifts by more than that: from 3,654 to 6,280 a second in one run of six nodes. So it needs quiet cores.
