# A damaged file of an obsolete series blocked the restore of the newest

Area: backups. Kind: stop. Outcome: fixed.

Listed without a script. Choosing a goal read the manifests and the last segment of every series, and any damage ended it. A damaged old manifest also kept `backup --follow` from starting.

A series is now passed over, with a warning, unless what can be read of it goes further than the others. `--at` works up to the last segment that can be read.

Test: `damage_is_in_the_way_only_of_what_needs_the_file` in the backup crate.
