# Among many stores, a backup was told that no node had joined

Area: backups. Kind: stop. Outcome: fixed.

Beyond twelve stores only the voters follow the control plane, and the others keep an empty or an old state. But backups, the spool, the feed and the check asked twelve stores at random for the members.
Of 204, three such samples in four had no voter. Each reading of the logs needs several, so under load the archive stood still. Release 0.5 has the same code.

They now ask the map's voters, and all stores only if most of those don't answer as voters.

**Test.** `tools_find_the_nodes_among_many_stores`, in `app/tidepool/tests/cluster/healing.rs`.
