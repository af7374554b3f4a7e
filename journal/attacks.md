# What an attacker could do

**Method.** About 200 statements were run by a role with few grants, on tidepool and on PostgreSQL 15,
and the answers compared. Then each port was read for what a stranger can make it hold. What the
comparison found is kept in `sql/pgwire/tests/scenarios/alone/privileges.txt`, which both servers play.

| Hole | Now |
|---|---|
| A role that could only UPDATE a table read its rows from the DETAIL of a failed CHECK | Errors quote a row only to a role that may SELECT it |
| USAGE on a schema was checked by DDL, and not by queries | Checked for names in the statement; views and defaults lend it, as in PostgreSQL |
| REINDEX, a rewrite and `tidepool check` ran the functions in a table's indexes as the caller, so any owner of a table could become a superuser | They run as the table's owner |
| `ON CONFLICT (column)` needed no SELECT | It does |
| The log of DDL kept 200 tokens, and counted comments, so 200 empty comments hid a GRANT. `ALTER ROLE ... SET` was not logged | All of it is logged, with the login and the address |
| The views of activity showed the password in a CREATE ROLE, as PostgreSQL's do | It is cut off |
| 11,024 silent sockets kept every client out for a minute, and 256 kept the cluster's own processes out | The stranger that has waited longest makes way |
| The stores' files and backups were readable by every user of the machine | Only by their owner |

Nothing was gained through views, triggers, definers, COPY, MERGE, sequences, SET ROLE or the catalogs.

**Left.** As in PostgreSQL, a view is no barrier against a function in the reader's WHERE, and the
log says that DDL ran, not that its transaction committed. Anyone can cause a line in the log by
failing to log in. A flood of connections faster than logins complete still displaces real ones;
that is for a firewall.
