# The audit after the fixes of `69d893fa`'s bugs

No record shows a lost commit, a refused one that committed, or a stale or torn read. But the search is not over: each independent test of these last fixes found new bugs,
and [the known issues](../../README.md#known-issues) still have losses and wrong answers.

[Each promise's verdict](record-of-0724d482.md) is of `0724d482`. Of the bugs that it names, these have been fixed since: the cut-off node's logins, a waiter's moving snapshot, LOCK TABLE behind a dead node,
the second VACUUM FULL, a restored trigger's rights, and a setting in the statistics. `system_user` and the materialized view are fixed in part.
The last change to the product is `81a8fa57`. It and the one before, on a deferrable key's check, came after `f1641809`.

| What ran | On | Outcome |
|---|---|---|
| The review's ten campaigns, with 3.2 million requests, and its checker's self-test | `f1641809` | All passed |
| The twelve added campaigns of that record, with 2.3 million requests: drifting clocks, wrong secrets, power cuts, zones, a standby | `81a8fa57` | All passed |
| Stores, archives, slots, prepared transactions and a standby that `69d893fa` left, killed or stopped under load, also with a lost disk | `81a8fa57` | All opened whole |
| `scripts/demo` in a fresh clone | `81a8fa57` | Passed |
| The review's 214 reproductions | `f1641809` | 208 right, 3 show a bug, 3 gave no verdict |
| Its 236 of earlier bugs | `96cba487` | All right |
| `scripts/replay-regression`, in a debug build | before `4af057a9` | Passed, with 92 and 113 other errors as before |
| 2,660 fresh seeds of the simulator, from 7,100,000, in all five modes | `81a8fa57` | Two failed |
| `scripts/audit peak`, three times | `2ba383f8` | All three missed the rate |

## Every failure

| What | Verdict |
|---|---|
| `stores/paused_store_then_a_death.py` | A known issue |
| `moving/way_out_stops_at_role_postgres.py` and `way_back_diverges_after_a_schema_change.py` | They follow the old manual. [A second reader](changed-tests-4.md) accepted their successors |
| `stores/leader_with_a_bad_disk_stops_healing.py`: no verdict, in three runs of three | Its full disk no longer uses up the store's reserve in time, so those cases never begin. We did not trace why. Its case of a hung disk is right |
| `copies/full_disks_refuse_to_roll_back…` and `feed/increments_of_many_wide_rows…`: no verdict once | In their controls, on a busy machine: the disks did not stay full, and a node was evicted. Both were right on `0724d482`, and when run again on `81a8fa57` |
| `feed/load_in_flight_misses_a_new_slot.py`: no verdict once, on `0724d482` | A slot was still active (55006). Right in both later runs |
| Seeds 7101425 and 7100007 (`--chains`), both `--stack full` | No commit while two zones are cut apart. In the second, the stores' leader restarts and no other is elected. That may be the simulator's stand-in for Raft. Not traced, and a known issue |
| Two tests of `wide_rows.rs`, in a full run on `2ba383f8` | [A bug, fixed](../bugs/lock-intents-outran-the-stores.md) |

## The rate after a pause

`scripts/audit peak BIN DIR --faults calm,pause-sixth,calm,calm --seconds 70` ran on 32 quiet cores, with DDL beside payday. Each figure is the median of four seconds.

| Before the pause, a second | From 10 s after it | 6 to 12 s later |
|---|---|---|
| 75,511 | 49,347 (65%) | 58,768 (78%) |
| 75,848 | 64,166 (85%) | 56,281 (74%) |
| 79,402 | 60,204 (76%) | 70,018 (88%) |

The audit demands 90%. On `69d893fa` the rate stayed at a tenth, so that collapse is gone. But single seconds ranged from 54,000 to 107,000 even before the pause, and no run without a pause was made.
So we can't say whether the pause costs the rest. Each run also had one second of 23,000 to 31,000, about 52 s in, which was not traced. No other promise was broken.
