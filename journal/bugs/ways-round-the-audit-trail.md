# Five ways to use a watched table left no proper record

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/prepared_truncate_has_no_audit_record.py` and `access/workers_audit_records_name_no_session.py`. The manual listed the other three as limits.

| Way | Cause | Fix |
|---|---|---|
| A prepared or waiting TRUNCATE or COPY FROM | It was judged by its names, before its locks | The command reports the tables that it has locked |
| A function in a parallel query | Workers have no client, and other logs | An audited session runs users' functions itself |
| A parent table, or a partition | Only the named table's grants counted | Its relatives' count too, with columns matched by name |
| `pg_stats` | No plan lists the tables that it shows | It reports their columns |
| Renaming the auditing role | The setting is a name | Stored settings follow, and a session remembers the role's id |

**Cost.** A query of a parent records each watched partition, even one that it skips, and any query of `pg_stats` each watched table that it could show.
A TRUNCATE or COPY FROM that fails before it has its tables has no record, like a query that can't be planned. A function's own `SET pgaudit.role` does not follow a rename.

**Test.** `a_prepared_command_is_judged_by_the_grants_at_its_execution`, `what_a_function_reads_in_a_parallel_query_is_recorded_for_its_client` and
`relatives_statistics_and_a_new_name_are_no_way_round_the_trail` in `cluster/audit_trail.rs`.
