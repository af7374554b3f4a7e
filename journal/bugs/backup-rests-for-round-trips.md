# A backup of a few small tables took a minute on a busy cluster

Area: backups. Kind: stop. Outcome: fixed.

From the audit. A first backup of 200 KB, in about 80 trees and with no clients, took 30 to 56 s while the nodes waited for cores.

**Cause.** After each piece a job rests for a multiple of the time that the piece took. For a piece of a few bytes that time is all waiting, which cost the nodes nothing.

**Fix.** A piece counts for at most 2 ms, and a microsecond for each byte. A full piece rests as before.

Test: `pace::tests::a_job_rests_for_a_pieces_work_and_not_for_its_round_trip`.
