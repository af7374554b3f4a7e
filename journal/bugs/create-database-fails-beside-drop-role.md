# CREATE DATABASE got 40001 if any role was dropped meanwhile

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found, by `scripts/replay-isolation`, which makes a database for each spec. The statement keeps all roles from being dropped while it
copies its template, and failed if one had gone while it waited. Such a role can have had no part in the template, so it now goes on.

Test: `cluster/snapshots.rs::a_database_is_created_while_a_role_is_dropped`.
