# Three fixes brought wrong answers of their own

Area: statements. Kind: wrong. Outcome: fixed.

A test of those fixes found them. None was in a release.

| Script | Cause | Fix |
|---|---|---|
| `answers/function_in_from_runs_once_for_each_line.py` | [A function with effects waited](lateral-guard-came-after-the-call.md) for every earlier LATERAL item, also one that multiplies rows. | It waits only for those that are estimated to give at most one. |
| `schema-changes/row_shifts_its_values_after_attach_partition.py` | ATTACH PARTITION renumbers columns. That was allowed for only if no field had changed. | Where a field's name and its number point to different columns, using the whole row gives 42804. |
| `locks/key_share_shows_half_of_two_transfers.py` | A later write sent a row back to the snapshot's version, and so hid half of an awaited commit. | That is 40001. The script's case `under_load` still fails, and is a known issue. |

**Tests.** The ends of the scenarios `guarded-calls.txt` and `unlike/rows-across-migrations.txt`, and `kept_locks::a_later_write_hides_no_half_of_an_awaited_transfer_from_a_key_share`.

**Cost.** A row that is held while columns trade names gets 42804 too, and FOR KEY SHARE gets 40001 more often. Only a note of the lock's strength beside each version would end that.
