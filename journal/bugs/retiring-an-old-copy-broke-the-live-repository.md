# Retiring the old copy of a moved repository broke the live one

Area: backups. Kind: loss. Outcome: fixed.

Found by a tester. After a repository was copied to a new path, `backup --retire` of the old path ended the new one's cursor, and a paired site's pairing.

**Cause.** Any directory with a series' folder passed for that cursor's place, and any with the site's file for its pairing's.

**Fix.** A folder counts only if it reaches as far as the cursor has stored. One that ends sooner counts if it has the cursor's path, and no backup is seen to store that cursor elsewhere.
A copy that is behind the cursor, or behind a standby, does not end a pairing. A backup that is started on the old copy leaves the live cursor alone too.

Test: `archive_losses::the_old_copy_of_a_moved_repository_has_no_say`. Cost: `--retire` may watch a cursor for 3 s.
