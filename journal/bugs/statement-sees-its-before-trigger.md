# An UPDATE or DELETE by key saw the writes of its BEFORE STATEMENT trigger

Area: snapshots. Kind: wrong. Outcome: fixed.

Listed without a script, and reproduced: the statement changed a row that its trigger had just inserted. It locked the key with no snapshot,
and took whatever was there.

A statement with such a trigger now takes its snapshot first, and reads before it locks (`plan/moment.rs`). Test: `together/one-moment.txt`.
