# A cutover called a table equal that had been written on the target

Area: moving. Kind: wrong. Outcome: fixed.

Found by a tester: a trial's UPDATE of a large table, after its early comparison, went into the live ledger.

**Cause.** Large tables are compared before the pause, and only the source was watched afterwards.

**Fix.** The target gets [tidepool's fence](closed-side-took-ddl-and-replicas.md) before the first comparison, and a short SHARE lock on each table waits for writers that had begun. The cutover's commit lifts it, as does a failure or the next run.

**Cost.** The target's own tables in that database take no writes meanwhile either.

**Test.** `import_proofs::the_target_takes_no_write_once_the_cutover_compares`.
