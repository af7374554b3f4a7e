# ON DELETE SET DEFAULT stored the partition's default

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/set_default_uses_the_partitions.py`. An action ran on the partition that has a copy of
the key. It now runs on the table that declares the key, as in PostgreSQL. That also fixes the siblings: that
table's statement triggers and transition tables see the rows, the partitions' do not fire, and an action can
move a row to another partition, which was refused.

Test: `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`, and failed
there. Cost: a statement's first action compiles the layouts of all the partitions.
