# `tidepool workload` waited for ever for a machine that was gone

Area: stalls. Kind: stop. Outcome: fixed.

Seen in [the run with 3 TB](../three-terabytes.md#what-is-left) (K30). `workload history` hung after nodes' machines had been exchanged. It has no script.

**Cause.** A load has no time limit, and its sockets sent no probes. A machine that vanishes after it has acknowledged a request never says so.

**Fix.** Its connections are probed after 5 s of silence, and end after 35 s.

**Test.** `a_silent_server_is_probed`. That this was the cause of the hang on many machines is likely, but was not shown there.

**Cost.** None.
