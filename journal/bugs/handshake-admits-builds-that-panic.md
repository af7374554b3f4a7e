# The handshake admitted builds with other messages, which then panicked

Area: backups. Kind: stop. Outcome: fixed.

Listed without a script. Messages changed five times while the format stayed at 5. The recorded values noticed each change, and each time they were recorded anew.

The formats are now 6 and 7, so every earlier build is turned away, and both sides name the formats. They stand for 4 and 5 with today's messages, which keeps the
step that `tidepool upgrade` takes, and its test. A store also raises the format of its directory, once it meets another store of this release and before a node can write there. Until then it can go back.
Archives have a new format too, and the old one is read.

Against a sixth time, a recording says which format it was made in, and can't be replaced by one that differs until the handshake refuses that format. A variant that is added and sent at once still
gets past this. A node still stops if a peer that was admitted sends what it can't decode.

Tests: `last_release.rs`, on stores, a standby and an archive that `01ec486` wrote, and `recorded::tests`. With the two real binaries, each refused the other's cluster with its message, and the old one a directory that the new one had used.
