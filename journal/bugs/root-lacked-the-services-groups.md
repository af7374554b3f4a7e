# Root's `promote` was denied a repository that the services reach by a second group

Area: backups. Kind: stop. Outcome: fixed.

A tester found it in the fix that has root write as the files' owner. It came after `step-down` had succeeded, so no site took writes.

**Cause.** The thread that becomes that user had only the files' own group.

**Fix.** It also gets the groups of the directories on the way.

Test: `two_writers::root_leaves_only_files_that_the_services_can_read`.
