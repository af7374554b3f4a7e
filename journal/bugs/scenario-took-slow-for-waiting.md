# The scenarios took a slow statement for one that waits

Area: snapshots. Kind: wrong. Outcome: no bug.

On an overloaded machine `isolation::the_scripts_come_out_as_on_postgres` failed several times, in `moved-rows.txt` and `row-identity.txt`. A
statement that must wait had only to be silent for 150 ms. If it had not yet begun by then, the other client's COMMIT came first, and the
answer was rightly another. That fits those lines, but was not proved of the runs that failed.

The runner still asks for that silence. It then also asks, over a connection of its own, until `pg_blocking_pids` names a blocker, and fails if the
statement ends first or never gets one. The server of the protocol's tests lists no sessions, so there the silence is all, as before.
