# A role with CREATEDB can multiply the bound on definitions

Area: hangs. Kind: stop. Outcome: left.

The [bound](large-definitions-filled-every-thread.md) is for each database, and a thread keeps a copy of each that its clients use. A
commit sees only its own database's catalog, so a bound on the sum needs a count that all databases share.

`tests/known-issues/hangs/definitions_are_bounded_by_database.py` shows a second database passing the bound. It stops short of
exhausting the node.
