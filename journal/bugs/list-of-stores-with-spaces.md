# Spaces in a list of stores made a healthy cluster look down

Area: stores. Kind: promise. Outcome: fixed.

`list_of_stores_with_spaces.py` showed it: `a:1, b:2` was looked up with the space, so the status said DOWN, and a node waited for ever.

**Cause.** Only the port was checked, and the operator's commands checked nothing.

**Fix.** One parser trims every address, and refuses a list that is separated otherwise, quoted or given a scheme. `--without`, `--endpoints` and `--first-machine` are trimmed too.

The siblings were worse. A carriage return, quotes, a comment or a `~` from an environment file named another directory, so a backup went elsewhere, or a store
started empty. `s3:/bucket` became a local directory. Those are refused and not mended, since mending would move whoever has run with them to an empty directory.

Tests: the last two of `lists_of_stores.rs`.
