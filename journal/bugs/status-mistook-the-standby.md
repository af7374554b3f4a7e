# The status missed a standby, or called a promoted cluster one

Area: backups. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `copies/restarted_standby_looks_like_a_healthy_primary.py` and `copies/promoted_cluster_still_passes_for_a_standby.py`. The wrong alert fired.

**Cause.** Only the commands told the stores, which keep it in memory, and may miss it.

**Fix.** The standby's time is a row. Each node that joins tells the stores what the rows say, and so does the coordinator every 10 s.

**Test.** `heirs::the_status_tells_a_standby_after_a_restart_and_no_longer_after_a_promotion`.

**Cost.** One read in 10 s.
