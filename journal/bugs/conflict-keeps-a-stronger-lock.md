# ON CONFLICT DO NOTHING kept a row locked, if its transaction had a child of that row

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found, by `cluster/interleavings.rs` once it admitted only the waits that the documents name. A lock that turned out not to be needed
was kept whole if the key had any other user, such as a foreign key's check. So updates of the row waited. It now goes back to what it was.

Test: `together/locks-given-back.txt`.
