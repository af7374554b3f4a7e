# Bugs

One file for each bug: how it showed, what caused it, how it was fixed and which test shows it. `scripts/index-bugs` writes this page.

The kinds, worst first: **loss** of data that was confirmed as saved, or of a commit's atomicity; a **security** hole; a **wrong** answer
or a broken constraint; a crash or hang (**stop**); another broken **promise**. A bug is *refused* if its feature now gets 0A000, and
*left* if it is among [the known issues](../../docs/known-issues.md). The scripts that the files name are those of outside reviews of
`01ec486`, `0f2cabe1` and `69d893fa`, or of the tests that followed them.

Of 1109: 1076 fixed, 9 refused, 8 left, 16 no bug.

## SQL

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [An array that grew in place could pass the last subscript](appended-array-passes-its-last-subscript.md) | fixed |
| wrong | [An array could end at subscript 2147483647](array-ended-at-the-last-integer.md) | fixed |
| wrong | [A foreign key's action did not count in `pg_trigger_depth()`](cascades-did-not-count-in-the-trigger-depth.md) | fixed |
| wrong | [The session's functions ignored the names of their arguments](names-of-arguments-ignored.md) | fixed |
| wrong | [PARTITION OF took a column that was named twice](partition-names-a-column-twice.md) | fixed |
| wrong | [Texts of two collations were compared](texts-of-two-collations-were-compared.md) | fixed |
| stop | [An UPDATE of thousands of unique keys held its locks for over a minute](keys-took-a-trip-each.md) | fixed |
| stop | [A MERGE that had waited held its locks for over a minute](merge-took-a-trip-each.md) | fixed |
| promise | [ANY locked the rows of its subquery past the one that decides](any-locked-past-its-answer.md) | fixed |

## access

| Kind | Bug | Outcome |
|---|---|---|
| loss | [A store that restarted during a rotation let its data key be overwritten](restart-let-a-rotation-destroy-the-data-key.md) | fixed |
| loss | [A rotation destroyed the key of the backups](rotation-destroyed-the-backups-key.md) | fixed |
| security | [The audit trail logged a password that was not called one](audit-logged-unnamed-passwords.md) | fixed |
| security | [The audit trail logged a password that a block passed to a routine](audit-logs-a-password-that-a-block-passes-on.md) | fixed |
| security | [The audit trail logged passwords](audit-logs-passwords.md) | fixed |
| security | [The audit trail logged a password if its routine was spelled unusually](audit-missed-a-routine-by-its-spelling.md) | fixed |
| security | [The audit trail lost records while their statements went on](audit-trail-failed-open.md) | fixed |
| security | [The audit trail logged strings that it says it hides](audit-trail-showed-hidden-strings.md) | fixed |
| security | [A node with a bare command line admitted cleartext from other machines](bare-node-admitted-cleartext.md) | fixed |
| security | [Confined code read its caller's cursors](confined-code-reads-its-callers-cursor.md) | fixed |
| security | [A dropped role's console login worked while no node answered](console-login-outlived-its-role.md) | fixed |
| security | [DDL read watched columns without a record](ddl-read-watched-columns-unrecorded.md) | fixed |
| security | [A directory's malformed answer ended the node, or admitted the login](directory-nonsense.md) | fixed |
| security | [EXPLAIN gave away the values of hidden rows](explain-revealed-hidden-rows.md) | fixed |
| security | [A pool's next client got a role that was not its own](failed-reset-is-handed-on.md) | fixed |
| security | [A grantee's trigger ran as the superuser in spite of `confine_code`](grantees-trigger-escapes-confinement.md) | fixed |
| security | [A grantee's imported trigger ran as its table's owner under `confine_code`](imported-trigger-ran-as-the-owner.md) | fixed |
| security | [Under the shipped unit, journald dropped audit records](journald-drops-audit-records.md) | fixed |
| security | [Our own rules for chains of certificates had gaps](own-rules-for-chains-had-gaps.md) | fixed |
| security | [A trigger that its table's owner restored got the owner's rights](owner-restored-a-trigger-as-its-own.md) | fixed |
| security | [A prepared SET still worked after NOSUPERUSER](prepared-set-outlived-the-superuser.md) | fixed |
| security | [A refresh let an ordinary role's view act as the superuser](refresh-let-a-view-act-as-the-superuser.md) | fixed |
| security | [A restored trigger's condition ran as its table's owner under `confine_code`](restored-condition-ran-as-the-owner.md) | fixed |
| security | [A restored trigger ran as its table's owner in spite of `confine_code`](restored-trigger-lost-its-maker.md) | fixed |
| security | [A revocation was inferred from webpki's choice of error, and sound chains were refused](revocation-was-inferred-from-an-error.md) | fixed |
| security | [A revoked certificate logged in if an older list came first](revoked-certificate-logs-in.md) | fixed |
| security | [Five things were allowed that PostgreSQL denies](rights-were-laxer-than-postgresqls.md) | fixed |
| security | [A role could exempt itself from the audit trail before an upgrade](role-exempted-itself-before-an-upgrade.md) | fixed |
| security | [Two spellings let a secret into the log and the statistics](secrets-in-execute-and-set.md) | fixed |
| security | [A stalled log lost the record of a COMMIT](stalled-log-loses-a-commits-record.md) | fixed |
| security | [The statistics views counted rows that a partitioned table's policy hides](statistics-counted-hidden-rows-of-partitions.md) | fixed |
| security | [An ordinary role's code ran as the superuser in spite of `confine_code`](stored-code-escapes-confinement.md) | fixed |
| security | [`tableoid` and the WHERE of COPY revealed withheld columns](tableoid-and-copy-revealed-columns.md) | fixed |
| security | [Every certificate in a file of authorities was taken for a root](trusted-certificates-were-all-roots.md) | fixed |
| security | [A setting's value reached the statistics and the log if it had no quotes](unquoted-value-of-a-stored-setting-was-kept.md) | fixed |
| security | [A view told its row's partition](view-tells-its-rows-partition.md) | fixed |
| security | [Five ways to use a watched table left no proper record](ways-round-the-audit-trail.md) | fixed |
| wrong | [A node that was cut off turned down a right password](login-was-judged-without-a-lease.md) | fixed |
| stop | [A root with a constraint on directory names admitted no client](constrained-root-shut-its-clients-out.md) | fixed |
| stop | [An import filled a materialized view with the rights of an inner view's owner](materialized-view-filled-as-another-role.md) | fixed |
| promise | [A cancel request over TLS was reported as failed](cancel-over-tls-was-reported-as-failed.md) | fixed |
| promise | [A RESET that is never allowed ended the connection](forbidden-reset-ends-the-connection.md) | fixed |
| promise | [A login never asked a directory that had stalled for others](login-dropped-a-directory-that-had-stalled.md) | fixed |
| promise | [The login throttle stayed on, and a superuser waited behind a storm](login-throttle-stays-on.md) | fixed |
| promise | [A byte order mark made another secret, and PSS had no channel binding](ordinary-secrets-and-certificates-misread.md) | fixed |
| promise | [A statement could not be prepared by a role that may not run it](prepare-needed-the-rights-of-its-execution.md) | fixed |
| promise | [RETURNING of a constant needed SELECT on a view with an INSTEAD OF trigger](returning-needed-select-on-a-view.md) | fixed |
| promise | [A silent directory or name server failed logins that another could answer](silent-directory-kept-others-out.md) | fixed |
| promise | [Clients with an old password locked out those with the new one](stale-password-locked-the-application-out.md) | fixed |
| promise | [A stored setting that no longer applied kept libpq from logging in](stale-setting-locked-a-role-out.md) | fixed |
| promise | [Any role could watch other roles' loads, index builds and sessions](views-showed-other-roles-work.md) | fixed |

## answers

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [Listeners on two nodes heard commits in different orders](listeners-hear-different-orders.md) | fixed |
| wrong | [SKIP LOCKED saw half of a commit](taker-read-no-single-moment.md) | fixed |

## backups

| Kind | Bug | Outcome |
|---|---|---|
| loss | [A claim that led to no takeover counted after the primary was paired anew](abandoned-claim-counted-later.md) | fixed |
| loss | [The files of an abandoned step-down still counted](abandoned-step-down-still-counted.md) | fixed |
| loss | [Any cluster could take over a place with an archive of `01ec486`](any-cluster-takes-over-an-old-place.md) | fixed |
| loss | [Two ordinary UPDATEs of one row made a backup unrestorable](archive-cannot-apply-a-set-then-an-add.md) | fixed |
| loss | [A backup looked healthy after its place had lost files](archive-goes-away-under-the-backup.md) | fixed |
| loss | [After a wrong clock, a restore gave an older state or the wrong moment](archive-is-ordered-by-the-wall-clock.md) | fixed |
| loss | [A backup that was running while its cluster was restored had the tables, and none of their rows](backup-beside-a-restore.md) | fixed |
| loss | [A backup of a standby restored tables that shared their rows](backup-of-a-standby.md) | refused |
| loss | [A complete backup restored a table empty](backup-of-a-table-dropped-while-read.md) | fixed |
| loss | [A backup went on in an archive that had lost its end](backup-resumes-over-a-gap.md) | fixed |
| loss | [A backup took a bare mount point for its repository](backup-started-on-a-bare-mount-point.md) | fixed |
| loss | [A clone could hide the last segment of a backup that was killed](clone-hides-the-last-segment.md) | fixed |
| loss | [A clone that had run on the last release took the original's place](clone-of-the-last-release-took-the-place.md) | fixed |
| loss | [A restore gave a clone's data for the original's](clone-shares-an-archive.md) | fixed |
| loss | [Some clones still took over the original's place](clone-still-takes-over-the-place.md) | fixed |
| loss | [A clone that lacked nothing took over the original's place](clone-takes-over-the-place.md) | fixed |
| loss | [A clone took the original's place, and restores gave its rows unasked](clone-takes-the-place-unnoticed.md) | fixed |
| loss | [A site that had stepped down acknowledged COMMIT PREPARED](commit-prepared-at-a-standby.md) | fixed |
| loss | [A promotion freed a prepared transaction's table, and a backup left one out](copies-forget-a-prepared-transactions-trees.md) | fixed |
| loss | [A copy led to its original by the addresses on its disk](copy-led-to-the-original-by-its-disk.md) | fixed |
| loss | [Empty folders beneath a mount point passed for a series](empty-folders-passed-for-a-series.md) | fixed |
| loss | [A folder with another key was taken for an older one](folder-with-another-key-is-passed-over.md) | fixed |
| loss | [A backup and a standby exited after one silent minute](followers-give-up.md) | fixed |
| loss | [A mount point that once was the repository was filled anew](former-repository-beneath-a-mount-point.md) | fixed |
| loss | [A frozen backup dropped the moments of its outage](frozen-backup-dropped-the-moments-of-its-outage.md) | fixed |
| loss | [A thousand restarts passed for an accepted loss](many-restarts-passed-for-an-accepted-loss.md) | fixed |
| loss | [Increments whose sum passes 10^24 could not be restored](merged-increments-exceed-escrow.md) | fixed |
| loss | [A backup did not sync the entry of the directory that it made](new-place-was-not-synced.md) | fixed |
| loss | [A replaced primary stayed open unless one process read one file and got a commit through](old-primary-stayed-open.md) | fixed |
| loss | [An orderly stop and a promotion lost acknowledged commits](orderly-stop-leaves-commits-unarchived.md) | fixed |
| loss | [A standby was promoted from a place that lacked its archive](promote-accepts-a-place-without-the-archive.md) | fixed |
| loss | [`promote` left a claim that the old site could not read](promote-left-files-that-no-one-could-read.md) | fixed |
| loss | [`promote` took over from a site that was still in use](promotion-beside-a-busy-first-site.md) | fixed |
| loss | [A planned promotion dropped the commits of a backup that was under way](promotion-did-not-wait-for-a-new-base.md) | fixed |
| loss | [A promotion and a restore only warned of commits that they did without](promotion-only-warns-of-later-commits.md) | fixed |
| loss | [`promote` watched an abandoned folder, and asked for no consent](promotion-watched-an-abandoned-folder.md) | fixed |
| loss | [A backup could not be restored after four million transaction ids](restore-fails-after-many-transaction-ids.md) | fixed |
| loss | [Increments that also set long texts made a restore fail](restore-fails-on-increments-that-set-much.md) | fixed |
| loss | [A restore went on in a cluster that was made anew](restore-goes-on-in-a-new-cluster.md) | fixed |
| loss | [A restore missed that its disks were put back while it wrote pages](restore-misses-disks-put-back-among-pages.md) | fixed |
| loss | [A restore overwrote the tables that a client had made meanwhile](restore-overwrites-a-clients-tables.md) | fixed |
| loss | [`backup --retire` ended a pairing that kept two sites from writing](retire-ended-a-pairing-that-was-needed.md) | fixed |
| loss | [Retiring the old copy of a moved repository broke the live one](retiring-an-old-copy-broke-the-live-repository.md) | fixed |
| loss | [One silent node stopped the archive for seconds](silent-node-holds-the-archive-back.md) | fixed |
| loss | [A silent node kept its sessions when its cluster became a standby, or was promoted](silent-node-keeps-its-sessions.md) | fixed |
| loss | [A standby dropped what a transaction spilled into a table that it had just made](standby-drops-spilled-rows-of-new-trees.md) | fixed |
| loss | [A standby took a one-off backup, and never followed](standby-follows-a-backup-that-has-ended.md) | fixed |
| loss | [A standby went on in a cluster that was made anew or put back](standby-goes-on-in-a-new-cluster.md) | fixed |
| loss | [A standby that had followed a clone was promoted unasked](standby-of-a-clone-was-promoted-unasked.md) | fixed |
| loss | [A standby's turn could exceed the largest record](standby-turn-exceeds-a-record.md) | fixed |
| loss | [A node that outlasted its stores opened a site that had been replaced](surviving-node-reopened-a-site.md) | fixed |
| loss | [A restore gave a drill's data for production's](two-clusters-in-one-archive.md) | fixed |
| loss | [Two overlapping runs of a restore applied increments twice](two-restores-add-twice.md) | fixed |
| loss | [Two tests took a harmless `accept-loss` for a loss](two-stores-of-a-test-died-apart.md) | no bug |
| wrong | [A copy dropped the row locks of a large prepared transaction](copy-dropped-spilled-locks.md) | fixed |
| wrong | [A restored or promoted cluster gave the ids of lost transactions again](heir-gave-lost-ids-again.md) | fixed |
| wrong | [Ids repeated and times went back across a change of sites](ids-and-times-across-a-change-of-sites.md) | fixed |
| wrong | [`lost-commits` did not tell the difference between two sites](lost-commits-was-not-the-difference.md) | fixed |
| wrong | [A restore to a moment had commits from seconds later](restore-at-includes-later-commits.md) | fixed |
| wrong | [`restore --at` missed that the clock had shown a time before](restore-at-missed-a-repeated-time.md) | fixed |
| wrong | [`restore --at` vouched for a moment that a failover had lost](restore-vouched-for-a-lost-stretch.md) | fixed |
| wrong | [At a standby, DDL on a partition changed a snapshot under its reader](standby-ddl-on-a-partition-passes-readers.md) | fixed |
| wrong | [A standby kept what was made while its backup was checked](standby-mixes-in-what-was-made-meanwhile.md) | fixed |
| wrong | [A reader at a standby misses the rows of a partition that has just been added](standby-reader-misses-a-new-partition.md) | fixed |
| wrong | [During its first copy, a standby showed some tables and not others](standby-shows-half-of-its-definitions.md) | fixed |
| stop | [A backup that fell behind on 204 stores never caught up](a-reader-of-logs-calls-every-store.md) | fixed |
| stop | [No backup completed while a snapshot kept gigabytes of deleted rows](backup-fails-after-a-mass-delete.md) | fixed |
| stop | [No backup completed of a table with large rows](backup-fails-on-a-table-of-large-rows.md) | fixed |
| stop | [A backup of a few small tables took a minute on a busy cluster](backup-rests-for-round-trips.md) | fixed |
| stop | [A backup that ran through `add-stores` exited when a node next died](backup-stalls-after-add-stores.md) | fixed |
| stop | [A change of key ended a standby that was behind](change-of-key-ends-a-standby-that-is-behind.md) | fixed |
| stop | [A damaged file of an obsolete series blocked the restore of the newest](damage-to-an-old-series-blocks-a-restore.md) | fixed |
| stop | [A database's default role kept a standby from ending its readers](database-role-disarmed-the-standby.md) | fixed |
| stop | [DROP DATABASE stranded a transaction that was prepared meanwhile](dropped-database-stranded-a-prepared-transaction.md) | fixed |
| stop | [Seconds without a network broke the archive](eviction-of-all-nodes-broke-the-archive.md) | fixed |
| stop | [A failover skipped a sequence past what its format takes](failover-skipped-past-a-format.md) | fixed |
| stop | [A standby that had applied no segment refused its own place](fresh-standby-kept-no-note.md) | fixed |
| stop | [Full disks refused to roll back a large prepared transaction](full-disks-refused-rollback-prepared.md) | fixed |
| stop | [The handshake admitted builds with other messages, which then panicked](handshake-admits-builds-that-panic.md) | fixed |
| stop | [A large transaction at either end of a gap ended the standby](large-transaction-stopped-a-crossing.md) | fixed |
| stop | [A store that came back cost its cluster the place of its backups](lineage-was-replaced.md) | fixed |
| stop | [An outage of over 30 s started a new folder](long-outage-broke-the-archive.md) | fixed |
| stop | [A cluster whose stores had moved was refused its place](moved-stores-lose-their-place.md) | fixed |
| stop | [A new folder ended the standby for good](new-folder-ended-the-standby.md) | fixed |
| stop | [An old folder with a retired key stopped a takeover](old-folder-stops-a-takeover.md) | fixed |
| stop | [Forgotten prepared transactions outgrew the nodes' memory](prepared-transactions-outgrew-memory.md) | fixed |
| stop | [`promote` and `standby` had to reach every node](promote-needed-every-node.md) | fixed |
| stop | [`promote` still had to reach every node, to renumber it](renumbering-needed-every-node.md) | fixed |
| stop | [A segment that was written anew stopped the standby](rewritten-segment-stops-the-standby.md) | fixed |
| stop | [A rolling restart broke the archive](rolling-restart-broke-the-archive.md) | fixed |
| stop | [Root's `promote` was denied a repository that the services reach by a second group](root-lacked-the-services-groups.md) | fixed |
| stop | [After `add-stores`, a running backup and an old store's console never heard of new nodes](short-list-finds-no-new-nodes.md) | fixed |
| stop | [A backup that was away for seconds under load started a new folder](short-restart-under-load-broke-the-archive.md) | fixed |
| stop | [A single backup gave up when its bucket was busy for seconds](single-backup-ends-at-a-short-outage.md) | fixed |
| stop | [A standby needed its old folder to cross to a new one](standby-needs-the-old-folder-to-cross.md) | fixed |
| stop | [A backup could wait a day for a silent bucket at its start](test-of-a-place-had-no-timeout.md) | fixed |
| stop | [Among many stores, a backup was told that no node had joined](tools-ask-stores-that-do-not-vote.md) | fixed |
| stop | [One unreadable folder stopped backups, and restores of the others](unreadable-folder-stops-backup-and-restore.md) | fixed |
| promise | [While one backup was away, another's archive needed `--accept-loss`](absent-backup-makes-another-seem-behind.md) | fixed |
| promise | [Giving up stores that don't vote left a series running over lost commits](accepted-loss-does-not-end-a-series.md) | fixed |
| promise | [A backup that was away never caught up](backup-that-was-away-never-caught-up.md) | fixed |
| promise | [A bad sector in the archive passed for cold storage](bad-sector-passed-for-cold-storage.md) | fixed |
| promise | [`tidepool check` compared indexes in the first database only](check-passes-over-other-databases.md) | fixed |
| promise | [`tidepool check` could report a break in a chain of leaves that had none](check-reports-a-false-break.md) | fixed |
| promise | [A copy of a paired site's disks could act as that site](copy-stands-for-a-paired-site.md) | fixed |
| promise | [A base of this release could lack a prepared transaction's tree unnoticed](every-base-was-excused-a-tree.md) | fixed |
| promise | [Three commands of sites went by stale or borrowed facts](misleading-commands-of-sites.md) | fixed |
| promise | [A clone that was moved in its upgrade took the original's place](moved-clone-took-the-place.md) | fixed |
| promise | [A backup to another machine's directory of the same name waited as a spare](namesake-directory-passes-for-a-spare.md) | fixed |
| promise | [After a switchover, the new site's backup could be refused its place](new-site-lacks-the-last-note.md) | fixed |
| promise | [A waiter for a large prepared transaction had no blocker](prepared-writer-blocked-without-a-name.md) | fixed |
| promise | [A copy on which an upgrade was rehearsed took the running original's place](rehearsed-upgrade-took-the-place.md) | fixed |
| promise | [A restore to a moment ended seconds early, without a word](restore-at-a-moment-when-the-backup-was-down.md) | fixed |
| promise | [A restore that was killed at its end said that the cluster had been used](restore-cannot-be-run-again.md) | fixed |
| promise | [A restore timed out on a narrow link](restore-timed-out-on-a-narrow-link.md) | fixed |
| promise | [Restored intents gave a needless 40001](restored-intents-keep-their-timestamps.md) | fixed |
| promise | [A rollout left a paired site read-only while its backup was away](rollout-closes-a-paired-site.md) | fixed |
| promise | [A second `promote` ended every session](second-promote-ends-every-session.md) | fixed |
| promise | [A sound backup of the last release was refused as incomplete](sound-backup-of-the-last-release-is-refused.md) | fixed |
| promise | [The spool stored a dead node's log with every batch, and counted a failed batch twice](spool-stored-a-dead-log-again-and-again.md) | fixed |
| promise | [A standby exited while it waited for a reader](standby-dies-before-its-max-delay.md) | fixed |
| promise | [A standby took LISTEN, NOTIFY and any LOCK](standby-took-listen-and-lock.md) | fixed |
| promise | [The status missed a standby, or called a promoted cluster one](status-mistook-the-standby.md) | fixed |
| promise | [A step-down stored its last segment beneath a mount point](step-down-beneath-a-mount-point.md) | fixed |
| promise | [Stores that were moved in an upgrade's stop lost their place](stores-moved-in-an-upgrade-lost-their-place.md) | left |
| promise | [Two backups overwrote each other in a bucket that ignores conditions](two-backups-shared-a-folder.md) | fixed |
| promise | [A backup read all rows again into a bare mount point](unmounted-place-was-filled-anew.md) | fixed |

## bulk

| Kind | Bug | Outcome |
|---|---|---|
| loss | [COPY, LIKE and CREATE INDEX went by what they had read before they waited for DDL](bulk-step-decides-before-it-waits.md) | fixed |
| loss | [A COPY that overlapped a migration landed in a retired table, or in other columns](copy-is-overtaken-by-ddl.md) | fixed |
| loss | [COPY into a partitioned table gave defaults only to its first row](copy-loses-defaults-in-partitions.md) | fixed |
| loss | [Rows of CSV after a line of `\.` were dropped without a word](csv-rows-after-an-end-marker-are-dropped.md) | fixed |
| loss | [A row that a function inserted into a table during its large load was lost](function-writes-to-a-private-load.md) | fixed |
| loss | [What a function wrote to a table that DDL was going through was lost](function-writes-under-a-rewrite.md) | refused |
| loss | [A trigger gave a table new trees under a COPY or a cascade](trigger-alters-a-table-under-its-writer.md) | fixed |
| loss | [An UPDATE of a column list changed 257 rows, and wiped one](update-of-a-column-list-wiped-a-row.md) | fixed |
| loss | [Workers wrote to a partition by its old definition, or dropped its new triggers](workers-missed-ddl-on-a-partition.md) | fixed |
| wrong | [A COPY put a row into the default partition, where no query found it](copy-starts-over-in-a-default-partition.md) | fixed |
| wrong | [DDL ran on temporary tables that were lost with their node](ddl-outlives-temporary-tables.md) | fixed |
| wrong | [ALTER DOMAIN missed a table that was made while it waited](domain-check-misses-a-new-table.md) | fixed |
| wrong | [An empty file passed HEADER MATCH](empty-file-passes-header-match.md) | fixed |
| wrong | [An online index build that had lost its table lock made a valid index without rows](index-build-outlives-its-lock.md) | fixed |
| wrong | [Fields that serde skipped were lost on the way to workers, and into a template's copy](skipped-fields-were-lost-in-messages-and-copies.md) | fixed |
| wrong | [A worker had its own modes and table locks, and a handler hid the difference](workers-were-not-their-leader.md) | fixed |
| stop | [Workers escaped timeouts, cancels and the memory guard](workers-escaped-timeouts-and-the-memory-guard.md) | fixed |
| promise | [A big COPY into a table with a foreign key always deadlocked with the payments beside it](big-copy-deadlocks-with-payments.md) | fixed |
| promise | [COPY checked a parent in another branch of its table too soon](copy-checked-a-parent-in-another-branch-too-soon.md) | fixed |
| promise | [A COPY whose condition called a function missed a parent later in its file](copy-with-a-condition-misses-a-later-parent.md) | fixed |
| promise | [A large COPY failed for an old row that had no parent](large-copy-checks-the-old-rows.md) | fixed |
| promise | [A large write on an evicted node divided by zero](large-write-divided-by-zero-workers.md) | fixed |
| promise | [A long COPY failed beside a cursor, or for a parent that came later](long-copy-refused-what-a-short-one-took.md) | fixed |
| promise | [A plan that could not be sent to workers failed its statement](plan-that-could-not-be-sent-failed-the-statement.md) | fixed |
| promise | [Files and clients in Windows-1252 or Latin-1 were refused](windows-bank-file-is-refused.md) | fixed |

## clients

| Kind | Bug | Outcome |
|---|---|---|
| loss | [An XA manager gave up a payment that it had decided](xa-manager-gives-up.md) | fixed |
| wrong | [An answer was made up, or held back](answers-out-of-turn.md) | fixed |
| wrong | [A drain told a driver to retry a payment that had committed](drain-says-retry.md) | fixed |
| promise | [A failed COPY left a listener deaf](failed-copy-deafens-a-listener.md) | fixed |
| promise | [Half a request turned the idle timeouts off](half-a-request-stops-the-idle-timeout.md) | fixed |
| promise | [A long pipeline began after its client had given up in the queue](long-pipeline-outlives-its-client.md) | fixed |
| promise | [A transaction manager was not told why its connection ended](manager-is-not-told-why.md) | fixed |
| promise | [After a reload, HAProxy never found a node that had vanished](reloaded-haproxy-misses-a-vanished-node.md) | fixed |
| promise | [A second Execute of SHOW, FETCH or EXECUTE got 55000](second-execute-of-show-fails.md) | fixed |

## fast-path

| Kind | Bug | Outcome |
|---|---|---|
| promise | [Another table's DDL left a gap in a sequence](ddl-left-a-gap-in-a-sequence.md) | fixed |

## fast-paths

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A lazy increment was committed to the row that had taken its key](booking-lands-on-another-row.md) | fixed |
| wrong | [`clock_timestamp()` went backwards from one holder of a row to the next](clock-goes-back-under-a-lock.md) | fixed |
| wrong | [After all nodes had restarted, a row's next holder read an earlier time than its last](clock-went-back-after-a-full-restart.md) | fixed |
| wrong | [A CALL that had committed was told to retry](committed-but-told-to-retry.md) | fixed |
| wrong | [A COPY that committed by itself left its id and its notifications behind](copy-bypasses-the-commit.md) | fixed |
| wrong | [A plain CREATE INDEX outlived its rollback, and could not be stopped](create-index-outlives-its-transaction.md) | fixed |
| wrong | [A new era forgot which dropped trees had been given up](dropped-tree-is-forgotten-in-a-new-era.md) | fixed |
| wrong | [The audit trail and the statistics told of dry runs](dry-run-was-audited-and-counted.md) | fixed |
| wrong | [A foreign key's check accepted another parent, if the child had a trigger](early-check-forgets-its-wait.md) | fixed |
| wrong | [A foreign key's early check failed though the parent was there](early-check-refuses-a-new-parent.md) | fixed |
| wrong | [When the epoch changed, a later entry of an account got a lower id](follower-draws-before-its-predecessor.md) | fixed |
| wrong | [A follower used an older function than its predecessor](follower-misses-ddl.md) | fixed |
| wrong | [A foreign key's check ignored the holder that it had waited for](foreign-key-ignores-the-holder.md) | fixed |
| wrong | [A row's next writer missed what its holder had left outside the rows](handed-row-before-definitions.md) | fixed |
| wrong | [Under READ COMMITTED, WHEN OTHERS caught a 40001 that PostgreSQL never raises](handler-catches-a-doubt-about-a-row.md) | fixed |
| wrong | [WHEN OTHERS caught an abort that was only meant to run the statement again](handler-swallows-a-hidden-abort.md) | fixed |
| wrong | [An id was drawn ahead of the wait for its table](id-was-drawn-ahead-of-its-tables-lock.md) | fixed |
| wrong | [An increment passed over the part of a trigger's condition that fails](increment-dropped-a-failing-operand.md) | fixed |
| wrong | [An increment dropped the cast that was written around it](increment-drops-its-cast.md) | fixed |
| wrong | [An increment gave a trigger for the statement the row's NEW and OLD](increment-gave-a-statement-trigger-a-row.md) | fixed |
| wrong | [An increment judged an AFTER trigger before the one ahead of it had run](increment-judged-a-trigger-too-early.md) | fixed |
| wrong | [A snapshot found a hot row by its key but not by an index](index-forgets-a-chained-entry.md) | fixed |
| wrong | [A read by an index missed an acknowledged commit that also had a batch of inserts](index-misses-a-commit-with-a-batch.md) | fixed |
| wrong | [FOR KEY SHARE blamed a holder for others' writes](key-share-blames-the-holder.md) | fixed |
| wrong | [FOR KEY SHARE guessed under which lock a version was written](key-share-guesses-the-writers-lock.md) | fixed |
| wrong | [FOR KEY SHARE returned the row from before its wait](key-share-returns-the-old-row.md) | fixed |
| wrong | [A statement's later part finds rows that were committed while its first part waited](later-part-reads-after-a-wait.md) | fixed |
| wrong | [A later setting unlocked an earlier increment](later-setting-unlocks-an-increment.md) | fixed |
| wrong | [A lazy child locked its parent ahead of its turn](lazy-child-locked-its-parent-ahead.md) | fixed |
| wrong | [A lazy transaction kept what it had learnt before its turn](lazy-transaction-learns-before-its-turn.md) | fixed |
| wrong | [An expression with a literal was not recognised in GROUP BY or ORDER BY](literal-hides-a-grouped-expression.md) | fixed |
| wrong | [A literal before BETWEEN or IN was read as one type for all its comparisons](literal-takes-its-first-type.md) | fixed |
| wrong | [A statement gave back a foreign key's lock, or kept locks that it had no use for](lock-is-given-back-by-another-statement.md) | fixed |
| wrong | [A transaction's locks ended one by one](locks-end-one-by-one.md) | fixed |
| wrong | [At a crowded row, one timeout covered several statements](long-timeout-covered-several-statements.md) | fixed |
| wrong | [A session that had lost its advisory lock went on answering pings](lost-advisory-lock-passes-a-ping.md) | fixed |
| wrong | [A request waited for a row that only a made-up id had picked](made-up-id-waited-for-a-strangers-row.md) | fixed |
| wrong | [A row's next holder was heard first](next-holder-notifies-first.md) | fixed |
| wrong | [`now()` was before an earlier `clock_timestamp()` of its session](now-is-before-an-earlier-reading.md) | fixed |
| wrong | [A notification from before an UNLISTEN came after a new LISTEN](old-notification-after-a-new-listen.md) | fixed |
| wrong | [One clock that was far ahead ended the order of times on all nodes](one-wrong-clock-ends-the-order.md) | fixed |
| wrong | [A refused increment lost its place](refused-increment-lost-its-place.md) | fixed |
| wrong | [A transaction that ran again forgot its LISTEN](rerun-forgets-listen.md) | fixed |
| wrong | [A batch that had spilled and was run again credited its accounts twice](rerun-in-midway-applies-spilled-writes-twice.md) | fixed |
| wrong | [A transaction that ran again unseen repeated its `setval`, and a value was drawn twice](rerun-repeats-setval.md) | fixed |
| wrong | [A sequence went backwards after a cancelled draw](sequence-goes-back-after-a-cancelled-draw.md) | fixed |
| wrong | [SKIP LOCKED passed over an acknowledged update after a recovery](skip-locked-passes-over-a-relocked-row.md) | fixed |
| wrong | [A statement that joined a crowd read its other rows after the wait](subquery-reads-after-a-crowds-wait.md) | fixed |
| wrong | [A sequence's row, a system view and a statement's time were taken ahead of an earlier lock](system-view-is-read-ahead-of-a-lock.md) | fixed |
| wrong | [A portal on the head of a queue returned a row from after its beginning](taker-fetches-a-later-row.md) | fixed |
| wrong | [A trigger could drop the table of the flat program that had fired it](trigger-drops-a-flat-programs-table.md) | fixed |
| wrong | [A twin that moved in a later commit passed for the awaited row](twin-moves-in-a-later-commit.md) | fixed |
| wrong | [A twin passed for a row that had moved](twin-passes-for-a-moved-row.md) | fixed |
| wrong | [A notification that was acknowledged before UNLISTEN never came](unlisten-drops-earlier-notifications.md) | fixed |
| wrong | [`nextval` gave a value that was drawn before a later one was seen](values-drawn-ahead-go-stale.md) | fixed |
| wrong | [A request that waited beside DDL read its earlier rows again](waiter-beside-ddl-reads-again.md) | fixed |
| wrong | [A statement on a list of keys took a row that was inserted during its wait](waiter-takes-a-later-row.md) | fixed |
| wrong | [A write that was sent behind a waiting one missed a REVOKE or a replaced function](write-goes-ahead-of-a-change-of-definition.md) | fixed |
| wrong | [A node with a wrong clock broke the order of times between two right ones](wrong-clock-hides-right-times.md) | fixed |
| stop | [A lazy draw that failed left its rank behind, and the retry ended the node](failed-draw-leaves-its-rank.md) | fixed |
| stop | [A transaction waited for an id that it had discarded](transaction-waits-for-its-discarded-id.md) | fixed |
| stop | [A wrong guess led a routine into a loop that never ended](wrong-guess-never-ends.md) | fixed |
| promise | [An advisory lock had a new holder while the old one was still connected](advisory-lock-moves-before-its-holder-hears.md) | fixed |
| promise | [ANALYZE failed every lazy transaction that awaited its turn](analyze-failed-lazy-payments.md) | fixed |
| promise | [Nothing asserted that a follower which the replay found had had a true row](assertion-of-a-replayed-follower.md) | no bug |
| promise | [The clock was read ahead of an earlier insert's locks](clock-is-read-ahead-of-an-insert.md) | fixed |
| promise | [`clock_timestamp()` under a row's lock ran backward](clock-runs-backward-on-a-hot-row.md) | fixed |
| promise | [A transaction that had committed was answered with 57P01, if its session then lost an advisory lock](commit-reported-as-lost-advisory-locks.md) | fixed |
| promise | [After a recovery or DDL at full load, some commits waited up to a second for hot rows](convoy-after-a-recovery.md) | fixed |
| promise | [DDL on any table could still cost a waiter its place in the queue](ddl-costs-a-waiter-its-place.md) | fixed |
| promise | [`increments = deferred` went by the partition, and not by the named table](deferred-goes-by-the-partition.md) | fixed |
| promise | [Transfers with deferred increments deadlocked after a node's death](deferred-increments-deadlock-in-a-rerun.md) | fixed |
| promise | [An INSERT drew for its later rows before it waited for an earlier one](insert-draws-for-rows-ahead.md) | fixed |
| promise | [A statement got 40001 for a row that it had never waited for](later-statement-is-blamed-for-a-wait.md) | fixed |
| promise | [A listener on a node that was cut off stayed connected](listener-outlives-its-node.md) | fixed |
| promise | [A lock stayed stronger than anyone needed](lock-has-nothing-to-go-back-to.md) | fixed |
| promise | [A function's own `lock_timeout` did not hold for its waits](lock-timeout-of-a-function-is-outrun.md) | fixed |
| promise | [The wait for an assumed lock counted against a later statement's timeout](lock-wait-counts-against-a-later-statement.md) | fixed |
| promise | [A lookup through a partitioned table got 40001 after a deferred increment of that row](lookup-through-a-parent-tears-a-deferred-increment.md) | fixed |
| promise | [Notifications about a hot row came out of commit order](notifications-out-of-order.md) | fixed |
| promise | [NOWAIT and SKIP LOCKED waited after a deferred increment](nowait-waits-for-deferred-increments.md) | fixed |
| promise | [A READ COMMITTED transaction got 40001 for a promise that it could not keep](promise-outlives-speculation.md) | fixed |
| promise | [`pg_locks` showed an advisory lock that only a discarded run had taken](rerun-leaves-an-advisory-lock-on-show.md) | fixed |
| promise | [The statements of a batch that ran again shared one timeout](rerun-shares-one-timeout.md) | fixed |
| promise | [The waits for several rows added up to one lock timeout](rows-share-one-lock-timeout.md) | fixed |
| promise | [A second deferred increment of a row deadlocked](second-deferred-increment.md) | fixed |
| promise | [A second increment of one row ended its sharing](second-increment-ended-sharing.md) | fixed |
| promise | [A transaction that had waited for a row got a needless "the snapshot is too old"](second-run-outlives-its-marks.md) | fixed |
| promise | [A SERIALIZABLE reader failed if it had asked for its id](serializable-reader-with-an-id-fails.md) | fixed |
| promise | [A setting or a savepoint ended the sharing of a hot row](settings-and-savepoints-ended-sharing.md) | fixed |
| promise | [NOWAIT and SKIP LOCKED failed for a shared increment that they did not need](shared-increment-refuses-free-rows.md) | fixed |
| promise | [A simulated run with SQL could take another course on a busy machine](simulated-run-read-the-real-clock.md) | fixed |
| promise | [A slot failed shared increments beside temporary tables](slot-failed-increments-beside-temporary-tables.md) | fixed |
| promise | [After inserting a key that another had deleted, a statement drew a lower value than that one](spare-values-outlive-a-freed-key.md) | fixed |
| promise | [`statement_timestamp()` after a lazy increment failed where no second run was possible](statement-time-needs-a-second-run.md) | fixed |
| promise | [A cancel ended the transaction of a tentative commit](tentative-commit-ended-at-a-cancel.md) | fixed |
| promise | [The tests of skewed clocks shifted nothing](tests-of-skewed-clocks-shifted-nothing.md) | fixed |
| promise | [A trigger, a policy or a generated column ended all increments of its table](triggers-and-policies-ended-increments.md) | fixed |

## feed

| Kind | Bug | Outcome |
|---|---|---|
| loss | [Advancing a slot hid that its consumer had lost commits](advance-hid-an-accepted-loss.md) | fixed |
| loss | [After `accept-loss`, a subscriber silently skipped new commits](consumer-skipped-commits-after-an-accepted-loss.md) | fixed |
| loss | [A consumer that named no position was not told of an accepted loss](consumer-without-a-position-was-not-told-of-a-loss.md) | fixed |
| loss | [A slot's `failover` was accepted and ignored](failover-of-a-slot-is-ignored.md) | fixed |
| loss | [The feed skipped a prepared increment whose table was published later](feed-skipped-a-prepared-increment.md) | fixed |
| loss | [The feed skipped a writer that waited while its table was published](feed-skips-a-writer-that-waited.md) | fixed |
| loss | [A prepared increment was dropped from the feed, or sent without its key](prepared-increment-went-by-the-wrong-route.md) | fixed |
| loss | [An upgrade after a TRUNCATE ended every slot](upgrade-ended-every-slot.md) | fixed |
| wrong | [The feed sent a `regclass` by a stale name](feed-sent-stale-names-of-objects.md) | fixed |
| stop | [A deep row filter aborted each node that decoded it](row-filter-aborted-its-node.md) | fixed |
| stop | [`statement_timeout` ended a replication stream](statement-timeout-ended-the-feed.md) | fixed |
| stop | [A commit that could not be decoded kept back its neighbours](undecodable-commit-kept-back-its-neighbours.md) | fixed |
| promise | [A consumer that had caught up was told of damage](caught-up-consumer-got-xx001.md) | fixed |
| promise | [`max_slot_wal_keep_size` refused -1](slot-could-not-be-unlimited.md) | fixed |

## hangs

| Kind | Bug | Outcome |
|---|---|---|
| loss | [A join during a recovery let locks meet rows that were half replayed](join-replays-beside-relocks.md) | fixed |
| wrong | [A time zone that was first asked for without a free descriptor was unknown](time-zone-unknown-without-a-descriptor.md) | fixed |
| stop | [A cancel request waited behind the statement that it was to stop](cancel-waited-for-the-busy-thread.md) | fixed |
| stop | [DDL that had waited long and then gave up kept all later DDL on its table waiting](closer-keeps-its-turn-for-good.md) | fixed |
| stop | [A commit whose client was told "unknown" never came to its end](commit-of-unknown-outcome-never-ends.md) | fixed |
| stop | [Held cursors, prepared statements and settings took a node far past its memory](connections-kept-any-amount-of-memory.md) | fixed |
| stop | [Thousands of clients at an empty sequence stopped the cluster for good](crowd-at-an-empty-sequence.md) | fixed |
| stop | [Thousands of holders and waiters on one key delayed all commits](crowd-on-one-lock-delayed-everyone.md) | fixed |
| stop | [Cursors over set-returning functions took a node far past its memory](cursors-keep-what-functions-returned.md) | fixed |
| stop | [After one queue at a hot row, payments stayed at a tenth of their rate for as long as any DDL ran](ddl-keeps-a-convoy-alive.md) | fixed |
| stop | [A role with CREATEDB could multiply the bound on definitions](definitions-are-bounded-by-database.md) | fixed |
| stop | [A batch that failed after its writer could leave a shared lock for good](failed-batch-left-a-surrendered-lock.md) | fixed |
| stop | [A join during a recovery let it read prepared transactions that were half replayed](join-meets-the-reading-of-prepared-records.md) | fixed |
| stop | [Large definitions took the memory of every thread, also after a restart](large-definitions-filled-every-thread.md) | fixed |
| stop | [Locking many wide rows needs more memory than a tight limit leaves](listed-wide-rows-are-locked-at-once.md) | fixed |
| stop | [Locks of wide rows made pages dirty faster than the stores took them](lock-intents-outran-the-stores.md) | fixed |
| stop | [A long expression overflowed the stack, and aborted the node](long-expression-aborted-the-node.md) | fixed |
| stop | [Long lists in a statement ran far past the timeout](long-lists-ignored-the-timeout.md) | fixed |
| stop | [Several functions and statements ran far past their timeout](loops-ignored-the-timeout.md) | fixed |
| stop | [Thousands of bounds on one column outlasted the timeout](many-bounds-outlast-the-timeout.md) | fixed |
| stop | [A cluster of 384 shards never started](many-shards-never-start.md) | fixed |
| stop | [One moment without a free descriptor ended the memory guard](memory-guard-ended-without-a-descriptor.md) | fixed |
| stop | [A node whose grants came too late answered no one, and kept its locks](node-with-late-leases-hangs.md) | fixed |
| stop | [A notice was held back while its statement waited for a lock](notice-waited-for-its-statement.md) | fixed |
| stop | [Object ids ended at 2^31, and were never used again](object-ids-come-to-an-end.md) | fixed |
| stop | [A COMMIT followed a circle of temporary views for ever](on-commit-drop-never-ended.md) | fixed |
| stop | [One long string in many columns took gigabytes](one-string-many-times.md) | fixed |
| stop | [A search for a long phrase ran past its timeout](phrase-search-ignored-the-timeout.md) | fixed |
| stop | [Binding and planning had no bound on time or memory](planning-had-no-bounds.md) | fixed |
| stop | [Subscripts in an INSERT, many joins and doubled rows ran past the timeout](planning-ignored-the-timeout.md) | fixed |
| stop | [A costly filter wedged the owner of its page, which neither rejoined nor exited](pushed-down-call-wedged-its-owner.md) | fixed |
| stop | [Near the memory limit, savepoints took the square of their number](savepoints-were-weighed-one-by-one.md) | fixed |
| stop | [A client that stopped reading kept its locks, and could not be ended](stalled-client-could-not-be-ended.md) | fixed |
| stop | [A log file on a stalled disk blocked its process](stalled-log-file-blocks-a-process.md) | fixed |
| stop | [A standard error that no one read hung every login](stalled-log-hung-logins.md) | fixed |
| stop | [Nodes of many threads never started on a starved host](starved-threads-never-start.md) | fixed |
| stop | [A store that ran out of descriptors exited](store-exited-without-a-descriptor.md) | fixed |
| stop | [A cluster whose members never changed ran out of timestamps](timestamps-of-an-epoch-run-out.md) | fixed |
| stop | [A text of millions of tokens took a gigabyte before it was refused](tokens-were-counted-too-late.md) | fixed |
| stop | [Clients that read no answers, or sent half a message, took a node far past its memory](unread-answers-exhausted-memory.md) | fixed |
| stop | [Idle listeners took a node far past its memory](unread-notifications-had-no-sum.md) | fixed |
| stop | [An upgrade kept everyone out while it waited for a prepared transaction](upgrade-waited-for-a-prepared-transaction.md) | fixed |
| stop | [A client that vanished kept its locks for a quarter of an hour, or for ever](vanished-client-keeps-its-locks.md) | fixed |
| stop | [A join of wide rows took gigabytes on every node](wide-rows-exhausted-every-node.md) | fixed |
| stop | [The check of an XML value ran past its timeout](xml-check-ignored-the-timeout.md) | fixed |
| promise | [A connection that held one advisory lock leaked every other key](advisory-locks-leaked.md) | fixed |
| promise | [Any change of epoch failed the transactions that had drawn under a shared row](an-epoch-ends-all-ranks.md) | fixed |
| promise | [With a CACHE, 192 shards queued for seconds at a sequence's counter](blocks-too-small-for-their-queue.md) | fixed |
| promise | [A cancelled commit waited up to 2 s for locks that it no longer wanted](cancelled-commit-waits-for-its-pages.md) | fixed |
| promise | [A demoted node that had nearly recovered never got its share back](demoted-for-ever.md) | fixed |
| promise | [Slow nodes were demoted and restored every few seconds](demotions-flap.md) | fixed |
| promise | [Some bad input gave XX000, and the fuzzer passed it](internal-errors-for-bad-input.md) | fixed |
| promise | [A node that lost packets was not demoted while it used the relay](lossy-node-behind-the-relay.md) | fixed |
| promise | [The superuser could be crowded out, or lock itself out](no-way-in-for-the-superuser.md) | fixed |
| promise | [A statement that had queued could take twice its `statement_timeout`](queued-statement-takes-two-timeouts.md) | fixed |
| promise | [A wait for the definitions ignored timeouts and cancel requests](reading-definitions-ignored-timeouts.md) | fixed |
| promise | [Reads of small pages queued for a window that was nearly empty](reads-queued-for-an-empty-window.md) | fixed |
| promise | [On a slow network, rows overtook the leaves that were made for them](rows-overtake-their-tail.md) | fixed |
| promise | [While most nodes were slow, one lost its lease or was evicted](slow-majority-costs-a-node-its-place.md) | no bug |
| promise | [A node behind a slow link fetched its routes again and again](slow-node-fetched-its-routes-again-and-again.md) | fixed |
| promise | [A stale route walked along a whole level of inner pages](stale-route-walks-a-whole-level.md) | fixed |
| promise | [Upkeep queued its reads of pages before those of transactions](upkeep-queued-its-reads-before-transactions.md) | fixed |
| promise | [Transactions and logins began for clients that had hung up](work-begins-for-clients-that-have-gone.md) | fixed |

## large-transactions

| Kind | Bug | Outcome |
|---|---|---|
| loss | [A foreign key's lock erased its transaction's own parallel UPDATE](foreign-keys-lock-erased-a-parallel-update.md) | fixed |
| loss | [A large transaction lost its last writes in a recovery](intents-resolved-before-late-ones.md) | fixed |
| loss | [Intents were lost with a page that had moved](intents-were-lost-with-a-page-that-had-moved.md) | fixed |
| loss | [A timeout at a transaction's first spill made it lose its own later updates](interrupted-first-spill-lost-later-updates.md) | fixed |
| loss | [A parallel UPDATE of primary keys lost index entries](parallel-update-of-keys-lost-index-entries.md) | fixed |
| loss | [A write that ROLLBACK TO had undone was committed](rolled-back-write-commits.md) | fixed |
| loss | [A large transaction loses a write that it made before a savepoint](write-before-a-savepoint-is-lost.md) | fixed |
| wrong | [DECLARE CURSOR accepted a WITH that writes](cursor-runs-a-writing-with.md) | fixed |
| wrong | [A read by key returned a version that was never committed](dirty-read-of-an-intent.md) | fixed |
| wrong | [An exclusion constraint's lock was overwritten by a row's entry](exclusion-lock-is-an-entry.md) | fixed |
| wrong | [FOR UPDATE passed a large batch's foreign key locks](for-update-passed-a-large-batch.md) | fixed |
| wrong | [A large transaction missed its own row by a unique key](glance-misses-a-spilled-entry.md) | fixed |
| wrong | [A slow batch overwrote later entries of an index](late-batch-corrupts-index.md) | fixed |
| wrong | [An UPDATE passed over rows that a large transaction had just reloaded](late-marks-hide-reloaded-rows.md) | fixed |
| wrong | [An INSERT gave a later row's error](later-rows-error-comes-first.md) | fixed |
| wrong | [Locks on wide rows were given back to callers that relied on them](locks-on-wide-rows-were-given-back.md) | fixed |
| wrong | [`RETURNING old.tableoid` changed rows that the SELECT policy hides](old-tableoid-passes-the-select-policy.md) | fixed |
| wrong | [A large transaction's NOWAIT fails on a row that it has locked itself](own-spilled-lock-looks-taken.md) | fixed |
| wrong | [SKIP LOCKED passed over the transaction's own rows](own-spilled-row-is-skipped.md) | fixed |
| wrong | [ON CONFLICT took a partition's deferrable key as an arbiter](partitions-deferrable-key-is-an-arbiter.md) | fixed |
| wrong | [SKIP LOCKED gave one job to several workers](queue-job-taken-twice.md) | fixed |
| wrong | [REPEATABLE READ took a write of the same bytes for a sweep](same-bytes-pass-for-a-sweep.md) | fixed |
| wrong | [SERIALIZABLE missed a large commit to a row that it had read FOR KEY SHARE](serializable-key-share-beside-an-intent.md) | fixed |
| wrong | [A large transaction's locks held up sharers and duplicate inserts](spilled-locks-are-too-strong.md) | fixed |
| wrong | [NOWAIT failed and SKIP LOCKED omitted rows that only a sweep held](sweep-looks-like-a-lock.md) | fixed |
| wrong | [SKIP LOCKED passed over rows that an acknowledged commit had deleted and inserted again](taker-passes-a-row-that-was-put-back.md) | fixed |
| stop | [One huge intent made its page unwritable, and stopped all commits](huge-intent-stops-all-commits.md) | fixed |
| stop | [After a mass delete, counting ten rows took minutes](mass-delete-makes-quadratic-detours.md) | fixed |
| stop | [A queue of spilling transactions took longer to drain than the simulator allows](queue-of-spilling-transactions-drains-slowly.md) | left |
| stop | [A row of 1 MB took 1.5 GB if it came after the 256th](row-257-is-copied-with-its-types.md) | fixed |
| promise | [A COPY failed with 40001 if DDL was waiting for it](copy-lets-waiting-ddl-in.md) | fixed |
| promise | [An INSERT waits for a mere lock on a row that a large transaction has just inserted](insert-waits-for-a-locked-new-row.md) | fixed |
| promise | [NOWAIT could fail just after a large transaction had rolled back](large-rollback-outlives-its-answer.md) | fixed |
| promise | [A load indexed its first rows twice](load-indexed-its-first-rows-twice.md) | fixed |
| promise | [NOWAIT and SKIP LOCKED waited behind a sweep that had no room in its log](nowait-waits-for-a-sweep-without-log-room.md) | fixed |
| promise | [A transaction got 54000 if it widened rows that it had locked before it spilled](resident-rows-never-spill.md) | fixed |
| promise | [RETURNING could not spill if a loop or a fetch size read it](returning-read-in-parts-cannot-spill.md) | fixed |
| promise | [The planner's samples read a large transaction's intents as rows](samples-read-intents-as-rows.md) | fixed |
| promise | [A transaction that spilled could get 40P01 with no deadlock](spilling-transaction-gets-a-needless-deadlock.md) | fixed |
| promise | [The status said "limited by nothing" while no log was being trimmed](status-hides-a-stuck-log.md) | fixed |
| promise | [A set of values of over 2 kB could not spill](subquery-of-wide-values-cannot-spill.md) | fixed |
| promise | [A sweep rewrote any number of wide rows in one commit](sweep-of-wide-rows-is-too-large.md) | fixed |
| promise | [An UPDATE of many wide rows got 54000](wide-rows-do-not-spill.md) | fixed |
| promise | [Workers kept later rows locked after their pieces were taken back](workers-kept-later-rows-locked.md) | fixed |

## locks

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A procedure that had committed still ended in 40001](committed-procedure-says-retry.md) | fixed |
| wrong | [A taker whose commit failed, or whose client hung up, freed its rows one by one](failed-taker-freed-its-rows-one-by-one.md) | fixed |
| wrong | [A false premise outlasted a wait for a table](false-premise-outlasts-a-wait-for-a-table.md) | fixed |
| wrong | [NOWAIT and a try of an advisory lock were refused for a lock that was only a guess](guessed-lock-shows.md) | fixed |
| wrong | [A cursor with FOR KEY SHARE omitted a row](key-share-cursor-omitted-a-row.md) | fixed |
| wrong | [FOR KEY SHARE passed an update of a deferrable UNIQUE column](key-share-passes-a-deferrable-key.md) | fixed |
| wrong | [A foreign key refused a parent that was replaced during the wait for another](later-parent-is-called-missing.md) | fixed |
| wrong | [A deferred UNIQUE check did not wait for an earlier writer](later-writer-won-a-deferred-key.md) | fixed |
| wrong | [Under REPEATABLE READ, a foreign key passed a parent whose other unique column had changed](new-unique-value-is-no-change-of-key.md) | fixed |
| wrong | [nextval skipped hundreds of values after setval](nextval-skips-after-setval.md) | fixed |
| wrong | [A false premise was found out only after the wait for a later row](premise-is-judged-after-a-later-wait.md) | fixed |
| wrong | [A second run read its query string again, after a COPY or in another encoding](query-string-is-read-again.md) | fixed |
| wrong | [REASSIGN OWNED passed over other connections' temporary objects](reassign-skipped-temporary-objects.md) | fixed |
| wrong | [REPEATABLE READ went past a writer, in a cascade and in DO NOTHING](repeatable-read-passes-a-writer.md) | fixed |
| wrong | [A transfer that was about to fail got 40P01 beside DDL](rollback-bequeaths-shared-rows.md) | fixed |
| wrong | [A second guess found a row that was inserted during its wait](second-guess-outwaits-its-finding.md) | fixed |
| wrong | [A statement that had waited ran again for a later one, and took other rows](second-run-forgets-the-wait.md) | fixed |
| wrong | [SKIP LOCKED and NOWAIT missed a change since the snapshot](skip-locked-missed-a-change.md) | fixed |
| wrong | [A taker passed the row of a taker that had ended](taker-passed-an-ended-takers-row.md) | fixed |
| wrong | [A holder of advisory locks was told only to retry](unconfirmed-holder-was-told-to-retry.md) | fixed |
| wrong | [A waiter whose row had moved to another partition got no error](waiter-for-a-moved-row-got-no-error.md) | fixed |
| wrong | [A statement that had waited for a row with a new key ran again, as if it had come later](waiter-for-a-new-key-ran-again.md) | fixed |
| wrong | [A request that waited for a row ran as if it had arrived later](waiter-ran-as-if-it-came-later.md) | fixed |
| wrong | [A query whose function waited for a row showed later commits](waiters-snapshot-moves-after-a-grant.md) | fixed |
| wrong | [A row that grew wide made a waiter forget its wait](wide-row-makes-a-waiter-forget.md) | fixed |
| stop | [A deferrable key's check waited for one who waited for it](deferrable-key-waited-for-its-own-waiter.md) | fixed |
| stop | [A locker that foreign keys' checks kept overtaking stopped all updates of its row](starved-locker-stops-all-updates.md) | fixed |
| promise | [A blind COMMIT could pass a commit that had entered the row before it](blind-commit-passes-a-commit-in-hand.md) | fixed |
| promise | [A locking cursor made the lock of a row stronger that it passed over](cursor-strengthens-lock-of-own-increment.md) | fixed |
| promise | [A deferrable UNIQUE key gave two errors that PostgreSQL does not](deferrable-key-gives-needless-errors.md) | fixed |
| promise | [Another node's death failed a waiter whose row had been replaced just before its wait](eviction-failed-a-waiter-for-a-fresh-row.md) | fixed |
| promise | [Under lazy increments, a deadlock of advisory locks got 40001](lazy-renames-an-advisory-deadlock.md) | fixed |
| promise | [A large UPDATE deadlocked with a transaction that only waited for it](leader-queued-behind-its-own-waiter.md) | fixed |
| promise | [`lock_timeout` ended a commit that waited for no lock](lock-timeout-counted-a-full-log.md) | fixed |
| promise | [A pipelined transfer between two busy rows waited through seven queues](pipelined-transfer-queues-anew.md) | fixed |
| promise | [A script of lazy increments hung now and then](script-of-lazy-draws-raced-an-install.md) | no bug |
| promise | [A spilled transaction kept a deferrable key after ROLLBACK TO](spilled-transaction-keeps-a-deferrable-key.md) | fixed |
| promise | [The loser of a race got 40001 at a later statement](wait-outlives-its-statement.md) | fixed |

## moving

| Kind | Bug | Outcome |
|---|---|---|
| loss | [`go-back --accept-loss` left a quiet cluster open, and hung on a frozen one](accept-loss-misjudged-the-cluster.md) | fixed |
| loss | [`go-back --accept-loss` overlooked a cluster that was still streaming](accept-loss-overlooks-a-stream.md) | fixed |
| loss | [A closed side took DDL, `nextval`, and writes to later tables or as a replica](closed-side-took-ddl-and-replicas.md) | fixed |
| loss | [A consumed slot said "retry" after a savepoint](consumed-slot-says-retry-after-a-savepoint.md) | fixed |
| loss | [Applications went on writing to the source after the cutover](cut-over-leaves-the-source-writable.md) | fixed |
| loss | [`go-back` dropped constraints and triggers without a word](go-back-dropped-constraints.md) | fixed |
| loss | [`go-back` returned from a cluster that PostgreSQL did not follow](go-back-trusts-any-cluster.md) | fixed |
| loss | [An import dropped large objects, and whatever else a dump leaves out](import-drops-large-objects.md) | fixed |
| loss | [An import copied a table that was replaced meanwhile as empty](import-empties-a-replaced-table.md) | fixed |
| loss | [An import from a replica copied unlogged tables as empty](import-from-a-replica-empties-unlogged-tables.md) | fixed |
| loss | [An import copied no rows of a table with an odd name or no columns](import-passes-over-tables.md) | fixed |
| loss | [An import lost rows with long values, or kept an old value](import-reads-long-values-too-early.md) | fixed |
| loss | [An import went on over a gap in the source's changes](import-resumes-over-a-gap.md) | fixed |
| loss | [An import took a former primary for the one that takes writes](import-took-a-former-primary.md) | fixed |
| loss | [A small INSERT into many partitions ended a slot](insert-into-many-partitions-ends-a-slot.md) | fixed |
| loss | [A large write was not sent if its own transaction had published the table](large-write-after-publishing-is-lost.md) | fixed |
| loss | [Whether rows that were loaded before their table was published were sent depended on their number](load-before-publishing-is-lost.md) | fixed |
| loss | [A load that was under way was in neither a new slot's snapshot nor its stream](load-in-flight-misses-a-new-slot.md) | fixed |
| loss | [The transaction that made a slot lost its TRUNCATE](maker-of-a-slot-loses-its-truncate.md) | fixed |
| loss | [`go-back` took another cluster for that of an earlier release's way back](old-way-back-trusted-another-cluster.md) | fixed |
| loss | [An outbox event never reached the feed if its transaction also had a batch](outbox-event-is-lost-beside-a-batch.md) | fixed |
| loss | [A slot of test_decoding missed the outbox events of an unpublished table](outbox-event-needs-a-publication.md) | fixed |
| loss | [An outbox of 4 MB lost half its events](outbox-of-four-megabytes-loses-half-its-events.md) | fixed |
| loss | [A second import skipped every table, and reported success](second-import-skips-the-tables.md) | fixed |
| loss | [A call that had consumed a slot said "retry"](slot-is-consumed-by-a-call-that-says-retry.md) | fixed |
| loss | [A superuser's write after a cutover or a return was lost](superuser-wrote-to-the-closed-side.md) | fixed |
| loss | [`go-back` succeeded with other rows after a migration](way-back-diverges-after-a-schema-change.md) | fixed |
| loss | [The way back ended at a switchover, and died unnoticed in a failover](way-back-ended-at-a-change-of-sites.md) | fixed |
| loss | [The way back missed the tables of a new schema](way-back-misses-a-new-schema.md) | fixed |
| security | [`go-back` returned to a superuser's views, inherited rights and old bodies](go-back-missed-owners-inheritance-and-bodies.md) | fixed |
| security | [`go-back` ran an ordinary role's code as PostgreSQL's superuser](go-back-ran-a-domains-check.md) | fixed |
| security | [`go-back` brought back revoked rights and old passwords](go-back-returned-revoked-rights.md) | fixed |
| security | [A return gave back a definer's trigger that had been dropped](go-back-returns-a-definers-trigger.md) | fixed |
| security | [A return gave back a view or a definer's function that had been dropped](go-back-returns-a-dropped-view.md) | fixed |
| security | [A return revived an old owner](go-back-revived-an-old-owner.md) | fixed |
| security | [`go-back` revived a policy's old condition, and other rights](go-back-revives-a-policys-condition.md) | fixed |
| security | [Roles could change the target while an import followed](import-leaves-the-target-open.md) | fixed |
| security | [A plain import left a SECURITY DEFINER function open, if its body needed a key](import-left-a-late-function-open.md) | fixed |
| security | [An imported database was more open than its source](import-loses-restrictions.md) | fixed |
| security | [The members of a source's role named tidepool became members of the target's superuser](import-merges-a-role-with-the-first.md) | fixed |
| security | [An import carried passwords that the source refuses](import-misread-the-rules-for-logins.md) | fixed |
| security | [An import ran the field of a role's EXTRACT as SQL](import-ran-the-field-of-an-extract.md) | fixed |
| security | [An import ran the source's checks with the importing role's rights](import-runs-checks-as-superuser.md) | fixed |
| security | [A role's search path ran as SQL on the target of an import](import-splices-role-setting.md) | fixed |
| security | [A comment in the source ran as SQL on the target of an import](import-splits-dump-inside-strings.md) | fixed |
| security | [An import overwrote a role that another database used](import-takes-over-a-role.md) | fixed |
| security | [An import trusted a moved link, and missed a removed file of rules](import-trusted-a-moved-link.md) | fixed |
| security | [An import ran what a role had written into its records](import-trusted-its-records.md) | fixed |
| security | [An import trusted rules for logins that were not in force](import-trusted-rules-that-were-not-in-force.md) | fixed |
| security | [An import gave roles rights that they lacked at the source](import-widens-createrole.md) | fixed |
| security | [An owner's stand-in escaped that owner's row policies](stand-in-escaped-row-policies.md) | fixed |
| security | [The tools ran a role's function in place of the system's](tools-trust-search-path.md) | fixed |
| wrong | [`go-back --accept-loss` set a sequence to an account number](accept-loss-misreads-account-numbers.md) | fixed |
| wrong | [`go-back --accept-loss` forced row security again, though a migration had lifted it](accept-loss-undoes-a-migration.md) | fixed |
| wrong | [Changes were sent after their transaction had taken the table out of the publication](changes-after-unpublishing-are-sent.md) | fixed |
| wrong | [A closed source gave ids to a superuser](closed-source-gave-ids.md) | fixed |
| wrong | [An index on `text || date` was accepted, though its keys depend on DateStyle](concatenation-is-not-immutable.md) | fixed |
| wrong | [A cutover called a table equal that had been written on the target](cutover-missed-a-write-to-the-target.md) | fixed |
| wrong | [After a dump, NULLIF and its like compared `citext` as `text`](dump-compares-citext-as-text.md) | fixed |
| wrong | [A dump made domains, views and procedures before what they need](dump-is-out-of-order.md) | fixed |
| wrong | [In a dump, `citext` turned case-sensitive, and what used `hstore` or `ltree` was lost](dump-loses-the-operators-of-extensions.md) | fixed |
| wrong | [A dump lost a procedure that says ON CONFLICT ON CONSTRAINT](dump-lost-a-procedure-that-names-a-constraint.md) | fixed |
| wrong | [A dump gave a view's columns the names that its query would have](dump-lost-the-column-names-of-views.md) | fixed |
| wrong | [A view whose tables had grown was dumped as another view](dump-of-a-view-whose-tables-had-grown.md) | fixed |
| wrong | [An UPDATE passed over an empty partition that lacked a replica identity](empty-partition-needs-no-replica-identity.md) | fixed |
| wrong | [The feed joined one row's old key to another's new one](feed-pairs-the-wrong-rows.md) | fixed |
| wrong | [Deleted rows were back after a cutover](follow-misses-deletes-under-another-identity.md) | fixed |
| wrong | [A return undid a migration of triggers, row security or owners](go-back-undoes-a-migration.md) | fixed |
| wrong | [An import changed results without a word](import-changed-results-unnamed.md) | fixed |
| wrong | [After an import from 18, a deferred trigger ran as another role](import-changes-a-deferred-triggers-role.md) | fixed |
| wrong | [An import changed generated values, and left materialized views out of date](import-changes-computed-values.md) | fixed |
| wrong | [Materialized views were computed without the database's settings](import-computes-views-without-the-settings.md) | fixed |
| wrong | [An import deleted a row that was only equal to the source's](import-confuses-equal-rows.md) | fixed |
| wrong | [An import fired ALWAYS and REPLICA triggers a second time](import-fires-always-triggers-again.md) | fixed |
| wrong | [An import forgot the settings of the source's server](import-forgets-the-servers-settings.md) | fixed |
| wrong | [An import kept the old rows of a table that was replaced or rewritten](import-misses-a-replaced-table.md) | fixed |
| wrong | [An import that had lost its lock could write beside its successor](import-outlives-its-lock.md) | fixed |
| wrong | [An import changed generated values beside a check, and called the table equal](import-recomputes-values-beside-a-check.md) | fixed |
| wrong | [An import changed generated values beside an index, with only a warning](import-recomputes-values-beside-an-index.md) | fixed |
| wrong | [An import changed the order of text without consent](import-reorders-text.md) | fixed |
| wrong | [An import reset a sequence that was set but not drawn from](import-resets-uncalled-sequences.md) | fixed |
| wrong | [An increment through a partitioned table needed no replica identity](increment-skips-the-replica-identity.md) | fixed |
| wrong | [Outbox events came in the order of their deletion](outbox-events-come-in-the-order-of-their-deletion.md) | fixed |
| wrong | [A parallel restore of a dump failed, and left indexes invalid](parallel-restore-fails.md) | fixed |
| wrong | [A publication's list of events met the net change](publish-list-meets-the-wrong-event.md) | fixed |
| wrong | [The way back took a fee twice, or stopped at a policy](way-back-fires-triggers-again.md) | fixed |
| stop | [A cutover kept the source closed for another database's load](cutover-waited-for-another-databases-load.md) | fixed |
| stop | [A cutover waited without end for any open transaction](cutover-waits-for-any-open-transaction.md) | fixed |
| stop | [A cutover found out too late that its way back could not work](cutover-was-not-rehearsed.md) | fixed |
| stop | [`pg_dump` failed on a database with a range type over integers or text](dump-fails-on-a-range-of-integers.md) | fixed |
| stop | [The fence refused the `go-back` of release 0.6](fence-refused-the-go-back-of-0-6.md) | fixed |
| stop | [`go-back` failed beside a table that the cutover had left out](go-back-failed-beside-a-table-left-out.md) | fixed |
| stop | [`go-back` waited for a reader with both sides closed, and lost an owner's column](go-back-mishandled-what-was-suspended.md) | fixed |
| stop | [A return refused a column named json](go-back-refuses-a-column-named-json.md) | fixed |
| stop | [An import deadlocked with itself on an exclusion constraint](import-deadlocks-with-itself.md) | fixed |
| stop | [An import failed if a table was dropped after its copy](import-failed-at-a-table-dropped-after-its-copy.md) | fixed |
| stop | [An import failed for good on changes that its source had allowed](import-is-stuck-on-what-the-source-allowed.md) | fixed |
| stop | [An import tried for ever if only `pg_dump` could not connect](import-retried-pg-dump-for-ever.md) | fixed |
| stop | [An import made PostgreSQL 18 refuse updates](import-stops-the-writers-of-18.md) | fixed |
| stop | [Increments of a wide row exhausted one node after another](increments-of-a-wide-row-exhaust-every-node.md) | fixed |
| stop | [One commit of many increments exhausted each capturing node in turn](increments-of-narrow-rows-exhaust-every-node.md) | fixed |
| stop | [A cutover or a return left both sides closed](moves-left-both-sides-closed.md) | fixed |
| stop | [New partitions whose rows referred to each other ended an import](new-partitions-in-a-circle.md) | fixed |
| stop | [New partitions with a foreign key between them ended an import](new-partitions-were-attached-by-name.md) | fixed |
| stop | [Two prepared increments could never be committed once their row had grown](prepared-increments-block-each-other.md) | fixed |
| stop | [A purge of an unpublished table exhausted the capturing node](purge-of-an-unpublished-table-exhausts-a-node.md) | fixed |
| stop | [A purge of wide rows overfilled the cache](purge-of-wide-rows-overfills-the-cache.md) | fixed |
| stop | [With `target_session_attrs=read-write`, a cutover and `go-back` locked themselves out](read-write-url-locked-go-back-out.md) | fixed |
| stop | [A plain import failed at its end on a materialized view, after a clean dry run](rehearsal-fills-views-as-the-importer.md) | fixed |
| stop | [A rehearsal of a cutover never ended beside a new partition](rehearsal-waits-for-a-new-partition.md) | fixed |
| stop | [A root's row filter met a partition's old columns](row-filter-meets-the-old-columns.md) | fixed |
| stop | [A second VACUUM FULL ended an import](second-vacuum-full-ends-the-import.md) | fixed |
| stop | [SET LOGGED after a rewrite stopped every slot](set-logged-leaves-a-gap.md) | fixed |
| stop | [With a slot, each increment of a commit took 4 kB of a node's memory](stream-of-one-commit-stayed-in-the-log.md) | fixed |
| stop | [A subscriber stopped at an exclusion constraint](subscriber-stops-at-an-exclusion-constraint.md) | fixed |
| stop | [The way back failed after the cutover if the target had a table of its own](way-back-fails-beside-another-table.md) | fixed |
| promise | [`go-back --accept-loss` left both sides open](accept-loss-leaves-both-sides-open.md) | fixed |
| promise | [A dry run passed functions that failed at their first call](dry-run-passes-broken-functions.md) | fixed |
| promise | [A dump was restored in the wrong order, or stopped at a range](dump-lacked-dependencies.md) | fixed |
| promise | [`pg_dump --inserts` stopped at a column named `system_user`](dump-with-inserts-stopped-at-system-user.md) | fixed |
| promise | [Generated columns and indexes were accepted that PostgreSQL would not restore](generated-columns-break-a-dump.md) | fixed |
| promise | [An import dropped ADMIN OPTION without a word](import-drops-admin-option.md) | fixed |
| promise | [An import that followed looked healthy while it missed a new partition](import-misses-new-partitions.md) | fixed |
| promise | [An import from 18 refused a child's own NOT NULL](import-refused-a-childs-own-not-null.md) | fixed |
| promise | [An import refused a trigger's function that had a branch for each table](import-refuses-a-shared-trigger.md) | fixed |
| promise | [One transaction that incremented many wide rows ended all slots](increments-of-many-wide-rows-end-all-slots.md) | fixed |
| promise | [A dump of PostgreSQL 17 lost its grants](newer-dump-lost-its-grants.md) | fixed |
| promise | [`pg_restore --clean` could not drop a partitioned table's keys](only-refused-to-drop-a-partitioned-key.md) | fixed |
| promise | [An import refused a function whose record had other types on another branch](rehearsal-refused-a-record-of-two-types.md) | fixed |
| promise | [`status` did not say that a way back had stopped](status-overlooked-the-way-back.md) | fixed |
| promise | [A column named `system_user` stopped pg_dump 15](system-user-stops-pg-dump.md) | fixed |
| promise | [Loads and publications of unrelated tables deadlocked](unrelated-publications-deadlock.md) | fixed |
| promise | [VACUUM FULL ended an import](vacuum-full-ended-an-import.md) | fixed |
| promise | [The manual's way out stopped at the role `postgres`](way-out-stopped-at-role-postgres.md) | fixed |

## names

| Kind | Bug | Outcome |
|---|---|---|
| loss | [After a label was renamed, a partition took other rows than its bound said](partition-key-kept-an-old-enum.md) | fixed |
| loss | [The schema in a column's name was ignored, so a DELETE removed every row](schema-of-a-column-ignored.md) | fixed |
| loss | [After DDL on a table, a policy, function body or view meant something else](stored-text-found-other-columns.md) | fixed |
| loss | [A database made from a template lost the triggers of its views](template-lost-triggers-of-views.md) | fixed |
| security | [A user's function won over a built-in that fitted better, or came earlier in the path](own-function-beat-a-built-in.md) | fixed |
| security | [USAGE on a schema was checked by each caller, and several forgot](schema-usage-not-checked.md) | fixed |
| security | [A quoted name of a window, an argument or a join became SQL in a definition](stored-text-lost-its-quotes.md) | fixed |
| security | [The system's views looked their tables up in the reader's path](system-views-read-temporary-tables.md) | fixed |
| security | [A temporary range type took over calls of a built-in, also in stored SQL](temporary-range-replaced-a-built-in.md) | fixed |
| security | [Types were sought kind by kind, so a temporary one shadowed those of a hardened function](types-were-sought-by-kind.md) | fixed |
| wrong | [A column could not take the name by which a definition means a whole row](column-named-like-a-whole-row.md) | fixed |
| wrong | [DDL took another function for the named one](ddl-takes-another-function.md) | fixed |
| wrong | [DROP took away what a definition still needed](drop-missed-some-dependents.md) | fixed |
| wrong | [DROP TABLE left behind a function that took the table's row](dropped-table-left-its-functions.md) | fixed |
| wrong | [A function that took a table's row read the columns as they once were](function-kept-an-old-row-type.md) | fixed |
| wrong | [After a change of type, a check divided integers where it had divided decimals](implied-cast-was-not-kept.md) | fixed |
| wrong | [A default of `nextval('name'::text)` was tied to the sequence of that moment](nextval-of-text-bound-early.md) | fixed |
| wrong | [`pg_catalog` came first even where the search path placed it later](pg-catalog-later-in-the-path.md) | fixed |
| wrong | [A prepared statement read a date or time literal again at each execution](prepared-literal-follows-the-zone.md) | fixed |
| wrong | [A record named like its function lost its field](record-named-like-its-function.md) | fixed |
| wrong | [After ADD COLUMN, a view with `(f()).*` showed or stored other columns](refresh-stored-shifted-columns.md) | fixed |
| wrong | [RENAME VALUE missed a label inside an array literal](renamed-label-in-an-array-literal.md) | fixed |
| wrong | [A view broke when its function was replaced by one that is not VARIADIC](replaced-function-was-no-longer-variadic.md) | refused |
| wrong | [After a change of columns, a row that a definition casts to the table had other fields](row-cast-by-position-shifted.md) | refused |
| wrong | [A function's SET clause undid every SET LOCAL made inside it](set-clause-undid-every-set-local.md) | fixed |
| wrong | [A stored `regclass` showed the name that it had when it was written](stored-regclass-kept-its-name.md) | fixed |
| wrong | [In a template's copy, stored `regclass` values named the template's objects](template-rows-kept-old-oids.md) | fixed |
| wrong | [A temporary table kept its own copy of a type that another connection altered or dropped](temporary-table-kept-an-old-type.md) | fixed |
| wrong | [`$user` in the search path kept the name that the role once had](user-in-the-path-kept-its-old-name.md) | fixed |

## operations

| Kind | Bug | Outcome |
|---|---|---|
| loss | [One foreign store in the list led the tools to its cluster](foreign-store-leads-tools-astray.md) | fixed |
| loss | [A node of a copy joined the original](node-of-a-copy-joins-the-original.md) | fixed |
| stop | [`tidepool check` left a waiting session for each table that it gave up](check-left-its-sessions-waiting.md) | fixed |
| stop | [`tidepool check` waited for ever behind a migration that waits for a prepared transaction](check-waited-behind-a-migration.md) | fixed |
| stop | [`tidepool check` waited for ever for a prepared transaction](check-waited-for-a-prepared-transaction.md) | fixed |
| stop | [A copy's stores took their original's addresses](copy-took-its-originals-addresses.md) | fixed |
| stop | [A drain stalled PgBouncer behind HAProxy](drain-stalls-pgbouncer.md) | fixed |
| stop | [The benchmark's load gave up with 23505 after an unknown outcome](load-fails-after-an-unknown-outcome.md) | fixed |
| stop | [A store that had moved was never called once it had lost its disk](moved-store-without-a-disk-was-never-called.md) | fixed |
| stop | [Nodes disowned a cluster of which two stores had moved](nodes-disowned-moved-stores.md) | fixed |
| stop | [A cluster whose stores had been replaced did not start at new addresses](replaced-stores-never-started-elsewhere.md) | fixed |
| stop | [After an upgrade, a restart made the nodes run release 0.6, and the cluster stayed down](restart-ran-the-earlier-build.md) | fixed |
| stop | [Behind HAProxy, a rollout dropped connections that should wait](rollout-drops-waiting-connections.md) | fixed |
| stop | [A rollout hung without a word when a second store failed](rollout-hung-beside-a-dead-store.md) | left |
| stop | [A rollout stopped all nodes, though none could start again](rollout-stopped-nodes-that-could-not-start.md) | fixed |
| stop | [A connection that arrived as a rollout began got 57P03 in place of waiting](rollout-turned-a-newcomer-away.md) | fixed |
| stop | [Two drains at once stopped the cluster](two-drains-stop-the-cluster.md) | fixed |
| stop | [`up` lost the running build's program](up-loses-the-running-program.md) | fixed |
| promise | [`tidepool check` said that 204 sound stores did not answer](check-calls-all-stores-at-once.md) | fixed |
| promise | [A rotation of the secret made `tidepool check` report pages that can't be read](check-during-a-rotation.md) | fixed |
| promise | [A balancer's check got no answer if it came just as a node changed programs](check-was-accepted-as-the-program-changed.md) | fixed |
| promise | [A rollout passed over a store that was silent when it began](rollout-passed-over-a-store-that-was-back.md) | fixed |

## plans

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A function in FROM ran for rows that an earlier LATERAL subquery dropped](lateral-guard-came-after-the-call.md) | fixed |
| promise | [The workers of a write scanned in place of a GIN index](workers-of-a-write-lost-their-inverted-index.md) | fixed |

## privileges

| Kind | Bug | Outcome |
|---|---|---|
| security | [`pg_stat_activity` showed everyone where other sessions came from](activity-showed-addresses.md) | fixed |
| security | [Work that ran as an owner was bound with a superuser's rights](bound-with-superusers-rights.md) | fixed |
| security | [The views of hot pages and queued rows showed keys that a policy hides](cluster-views-showed-hidden-keys.md) | fixed |
| security | [The console took a password where SQL demands a certificate](console-took-a-password-alone.md) | fixed |
| security | [CREATEROLE could set the password of a REPLICATION role](createrole-changed-replication-roles.md) | fixed |
| security | [DROP OWNED revoked what others had granted](drop-owned-revoked-others-grants.md) | fixed |
| security | [EXPLAIN's estimates gave away the values of hidden rows](estimates-told-of-hidden-rows.md) | fixed |
| security | [A foreign key's action ran the child's code as whoever changed the parent](foreign-key-action-ran-as-caller.md) | fixed |
| security | [A former owner replaced a function or a view after waiting for its new owner](former-owner-acted-after-a-wait.md) | fixed |
| security | [A table's former owner kept its grants on columns](former-owner-kept-column-grants.md) | fixed |
| security | [An increment tried a tenant's conditions on a row that its policy hides](increment-tried-conditions-on-a-hidden-row.md) | fixed |
| security | [A table's owner could add an index without CREATE on its schema](index-needed-no-create.md) | fixed |
| security | [A role with no grants could hold any table, database or role locked](locks-before-privileges.md) | fixed |
| security | [A login that had begun went by the role as it was then](login-outlived-nologin.md) | fixed |
| security | [Code run by REFRESH or REINDEX left traps in the superuser's connection](maintenance-planted-objects.md) | fixed |
| security | [A schema or database could be given away without the right to create one](new-owner-needed-no-create.md) | fixed |
| security | [A parent's owner ran its code as the owner of a partition](parents-owner-acted-as-partitions-owner.md) | fixed |
| security | [A new partition got its parent's column grants](partitions-copied-column-grants.md) | fixed |
| security | [A policy's WITH CHECK was tried after the row was written](policy-checked-after-the-write.md) | fixed |
| security | [RENAME asked for no right to create the new name](rename-needed-no-create.md) | fixed |
| security | [RETURNING showed a view's computed column to a role that could only insert](returning-read-a-view-without-select.md) | fixed |
| security | [SESSION_USER in DDL meant the current role](session-user-meant-current-user.md) | fixed |
| security | [A node spilled rows to its temporary files in plain text](spilled-rows-in-plain-text.md) | fixed |
| security | [A template's copy dropped `security_barrier` from its views](template-copy-dropped-security-barrier.md) | fixed |
| security | [A database made from a template lost its default privileges](template-lost-default-privileges.md) | fixed |
| security | [TRIGGER on a parent was enough to put a trigger on its partitions](trigger-on-parent-reached-partitions.md) | fixed |
| security | [A view could have columns of a type that its maker may not use](view-needed-no-usage-on-types.md) | fixed |
| security | [A write through a view of a view checked nothing of the inner one](write-through-nested-views.md) | fixed |
| wrong | [DDL asked for rights that PostgreSQL does not](ddl-asked-for-rights-that-it-does-not-need.md) | fixed |
| wrong | [A role needed EXECUTE on functions that its statement would never call](execute-needed-for-what-did-not-run.md) | fixed |
| wrong | [`information_schema` left out a table with grants on columns, and showed others' routines in full](information-schema-ignored-column-grants.md) | fixed |
| wrong | [A function's SET clause was not checked, and maintenance could leave a transaction read-only](set-clauses-were-not-checked.md) | fixed |
| wrong | [To set an element of a column counted as reading it](setting-an-element-counted-as-reading.md) | fixed |
| wrong | [A few things are allowed that PostgreSQL denies, and give nothing away](small-leniencies-in-rights.md) | no bug |
| promise | [The log missed some CREATE TABLE AS, and denials that a function caught](audit-log-missed-statements.md) | fixed |

## recovery

| Kind | Bug | Outcome |
|---|---|---|
| stop | [A slot kept a dropped table's quarantine, and commits stopped](slot-kept-a-dropped-tables-quarantine.md) | fixed |

## schema-changes

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A copied definition outlived what it named](copied-definition-outlived-what-it-named.md) | fixed |
| wrong | [DDL overlooked other connections' temporary objects](ddl-overlooked-temporary-objects.md) | fixed |
| wrong | [A dump made a virtual column a stored one](dump-made-a-virtual-column-stored.md) | fixed |
| wrong | [A dump paired new definitions with old rows](dump-pairs-new-definitions-with-old-rows.md) | fixed |
| wrong | [The first fixes of rows and catalogs across migrations left or made four bugs](first-fixes-of-rows-across-migrations.md) | fixed |
| wrong | [A foreign key trusted an index that lacked its rows](foreign-key-read-the-wrong-index.md) | fixed |
| wrong | [A statement that waited behind ALTER TABLE kept the old types](queued-statement-keeps-the-old-types.md) | fixed |
| wrong | [REFRESH CONCURRENTLY spoiled an index that was being built](refresh-spoiled-an-index-build.md) | fixed |
| wrong | [A table's row type knew neither its numbering nor its domains](row-type-lacked-numbering-and-domains.md) | fixed |
| wrong | [A row variable kept the columns from before a migration](row-variable-keeps-old-columns.md) | fixed |
| wrong | [A virtual column kept the values of its old type](virtual-column-kept-its-rounding.md) | fixed |
| stop | [A prepared transaction with much DDL held up unrelated DDL](prepared-ddl-held-up-all-ddl.md) | fixed |
| stop | [After an upgrade, logins waited for a prepared transaction that no one could finish](upgrade-waits-for-a-table-that-an-index-reads.md) | fixed |
| promise | [One who held a table deadlocked with its waiter, if it took a stronger lock](holder-of-a-table-deadlocks-with-its-waiter.md) | fixed |
| promise | [A child could not declare a check that it inherits](inherited-check-could-not-be-declared-again.md) | fixed |
| promise | [The wrong statements waited for a table or a partition](locks-of-parents-and-partitions.md) | fixed |
| promise | [An upsert under an older snapshot got 40001 after REINDEX](upsert-fails-after-reindex.md) | fixed |
| promise | [A new view kept the old name of an index that was renamed meanwhile](view-keeps-an-indexs-old-name.md) | fixed |

## sequences

| Kind | Bug | Outcome |
|---|---|---|
| promise | [A lone client's sequence had a gap now and then](second-draw-overtook-a-wasted-one.md) | fixed |

## sessions

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A query string or a pipeline was told to retry after it had committed](request-says-retry-after-its-commit.md) | fixed |
| stop | [A payment beside a temporary table ended its session](second-run-of-an-ended-transaction.md) | fixed |
| promise | [A request was told to retry after it had made a slot or built an index](retry-after-a-slot-or-an-index.md) | fixed |

## snapshots

| Kind | Bug | Outcome |
|---|---|---|
| loss | [An outbox that was read by `pg_snapshot_xmin` skipped committed messages](outbox-skips-rows.md) | fixed |
| security | [A statement that was sent behind a waiting write read rows from after its REVOKE](locking-statement-reads-after-a-revoke.md) | fixed |
| security | [A query that came to its table late saw what was committed since it began](slow-query-takes-its-snapshot-late.md) | fixed |
| wrong | [A STABLE function in a cascade saw the parent that had been deleted](cascade-reads-at-its-parents-snapshot.md) | fixed |
| wrong | [Under `deferred`, a query saw half of a transfer](deferred-increment-tears-a-read.md) | fixed |
| wrong | [DETACH PARTITION made orphans under a foreign key that was NOT VALID](detach-ignores-a-key-that-is-not-valid.md) | fixed |
| wrong | [SERIALIZABLE let write skew through ON CONFLICT DO NOTHING](do-nothing-is-not-a-read.md) | fixed |
| wrong | [pg_locks showed a transaction's advisory lock after it had gone](ended-advisory-lock-is-still-shown.md) | fixed |
| wrong | [EXECUTE's statement saw what its arguments wrote](execute-sees-writes-of-its-arguments.md) | fixed |
| wrong | [A statement whose snapshot had expired was told that its row had moved to another key](expired-snapshot-sees-a-move.md) | fixed |
| wrong | [A new foreign key to a partitioned table could be left with orphans](foreign-key-to-a-partitioned-table.md) | fixed |
| wrong | [A node that woke from a freeze reported an old row in a routine's error](frozen-node-raised-an-old-row.md) | fixed |
| wrong | [The simulator's ideal stack let a commit pass with an outdated schema](ideal-stack-miscounted-schema-versions.md) | no bug |
| wrong | [FOR KEY SHARE returned a row that was older than its snapshot](key-share-reads-before-its-snapshot.md) | fixed |
| wrong | [FOR KEY SHARE under REPEATABLE READ returned a row that had been replaced](key-share-returned-a-replaced-row.md) | fixed |
| wrong | [FOR KEY SHARE showed half a transfer](key-share-tears-the-snapshot.md) | fixed |
| wrong | [A read by key that called a function saw two moments](keyed-read-is-torn.md) | fixed |
| wrong | [A statement that had waited for a row wrote to another that had taken its key](late-waiter-took-another-row.md) | fixed |
| wrong | [FOR UPDATE beside a lateral union mixed a row's new values with its old ones](lateral-union-keeps-old-values.md) | fixed |
| wrong | [LOCK TABLE left out children, and partitions that were made meanwhile](lock-table-misses-children.md) | fixed |
| wrong | [A cursor, SELECT INTO or an SQL function locked rows that it never returned](locks-rows-that-it-never-returns.md) | fixed |
| wrong | [SKIP LOCKED took rows that the query around it never asked for](queue-takes-rows-that-no-one-asks-for.md) | fixed |
| wrong | [SKIP LOCKED with no LIMIT returned rows that were added after it began](queue-without-a-limit-has-no-end.md) | fixed |
| wrong | [Transactions that locked their rows in one order could deadlock](rerun-keeps-a-stronger-lock.md) | fixed |
| wrong | [The scenarios took a slow statement for one that waits](scenario-took-slow-for-waiting.md) | no bug |
| wrong | [SERIALIZABLE let write skew through a new partition](serializable-misses-a-new-partition.md) | fixed |
| wrong | [Unlocking a shared advisory lock weakened the session's exclusive one](shared-unlock-weakens-an-exclusive-lock.md) | fixed |
| wrong | [After SKIP LOCKED, an older cursor saw the newest version of the row](skip-locked-leaks-into-an-older-snapshot.md) | fixed |
| wrong | [A statement missed a new partition, or read rows from after a REVOKE](snapshot-is-younger-than-the-plan.md) | fixed |
| wrong | [A STABLE function often took a snapshot of its own, and saw half a transfer](stable-function-takes-its-own-snapshot.md) | fixed |
| wrong | [An UPDATE or DELETE by key saw the writes of its BEFORE STATEMENT trigger](statement-sees-its-before-trigger.md) | fixed |
| wrong | [SKIP LOCKED with a LIMIT held the index entries of rows that it skipped, and could deadlock](taker-holds-what-it-skips.md) | fixed |
| wrong | [SERIALIZABLE forgets what the constraints of an undone write have found](undone-write-is-not-a-read.md) | fixed |
| wrong | [A statement that named a row by a unique key missed it while its primary key changed](unique-key-loses-a-renumbered-row.md) | fixed |
| wrong | [An INSERT's subquery saw what was committed while the INSERT waited](upsert-reads-after-its-wait.md) | fixed |
| wrong | [A write that waited for a partition missed its row](write-that-waited-for-a-partition-missed-its-row.md) | fixed |
| stop | [An exclusive advisory lock outlived its release](advisory-lock-is-not-given-back.md) | fixed |
| stop | [A transaction that waited for its releases on an evicted node could wait for ever](parting-on-an-evicted-node.md) | fixed |
| promise | [An ANALYZE of a whole database deadlocked with a migration](analyze-deadlocked-with-a-migration.md) | fixed |
| promise | [A big COPY kept readers out of its foreign keys' parent tables](big-copy-keeps-readers-out-of-parents.md) | fixed |
| promise | [ON CONFLICT DO NOTHING kept a row locked, if its transaction had a child of that row](conflict-keeps-a-stronger-lock.md) | fixed |
| promise | [CREATE DATABASE got 40001 if any role was dropped meanwhile](create-database-fails-beside-drop-role.md) | fixed |
| promise | [On full disks, `pg_current_snapshot()` failed, though reads are promised to go on](current-snapshot-fails-on-full-disks.md) | fixed |
| promise | [A cursor FOR UPDATE made a row's lock stronger, though it passed over the row](cursor-locks-a-row-that-it-skips.md) | fixed |
| promise | [Above READ COMMITTED, ON CONFLICT DO NOTHING waited for a holder of FOR SHARE](do-nothing-waits-for-a-sharer.md) | fixed |
| promise | [An exported snapshot seemed to be released by a later statement](exported-snapshot-is-not-released-early.md) | no bug |
| promise | [The comparison of random schedules with PostgreSQL admitted too much](interleavings-admitted-too-much.md) | fixed |
| promise | [Nothing ran PostgreSQL's isolation specs](isolation-specs-were-not-run.md) | fixed |
| promise | [READ COMMITTED got 40001 from FOR UPDATE beside a LEFT JOIN or a LATERAL item](lock-beside-an-outer-join-failed.md) | fixed |
| promise | [A try-lock or NOWAIT failed after the holder's end had been acknowledged](lock-outlives-its-transaction.md) | fixed |
| promise | [The tests' engine let waiters change places](memory-engine-reorders-waiters.md) | no bug |
| promise | [ROLLBACK TO kept a row locked](rollback-to-keeps-a-row-locked.md) | fixed |
| promise | [Any recent moment could be imported as a snapshot](snapshot-imported-without-its-exporter.md) | fixed |
| promise | [An open transaction counted as ended after ROLLBACK TO, and could not commit](transaction-id-lost-to-a-savepoint.md) | fixed |

## stalls

| Kind | Bug | Outcome |
|---|---|---|
| wrong | [A session got only 57014, though its advisory locks had gone to another](cancel-hid-the-loss-of-advisory-locks.md) | fixed |
| wrong | [A machine that was frozen with its clocks answered from its old cache](frozen-machine-served-stale-reads.md) | fixed |
| wrong | [A frozen node granted a lock to a request that had been waiting](frozen-node-answered-its-waiters.md) | fixed |
| wrong | [Two nodes that were frozen together confirmed each other](frozen-nodes-confirmed-each-other.md) | fixed |
| wrong | [A paused machine served old reads though its time of day had been set right](lease-ignored-the-time-of-day.md) | fixed |
| wrong | [An unknown outcome left a session half changed](unknown-outcome-left-the-session-half-changed.md) | fixed |
| stop | [Advisory locks used up a node's descriptors](advisory-locks-used-up-descriptors.md) | fixed |
| stop | [A crowd at one row stopped the thread that owns it](crowd-at-one-row-stops-its-owner.md) | fixed |
| stop | [A death just after a large UPDATE kept every table waiting](death-after-large-writes.md) | fixed |
| stop | [Evictions in a row replayed ever more, until nothing committed](evictions-in-a-row-replayed-ever-more.md) | fixed |
| stop | [A command waited for ever if the first lookup of a name never ended](first-lookup-had-no-limit.md) | fixed |
| stop | [A forwarded commit waited without bound](forwarded-commit-waits-without-bound.md) | fixed |
| stop | [Pipelined transfers collapsed at hot rows](hot-rows-collapse.md) | fixed |
| stop | [LOCK TABLE waited without bound for a dead node that could not be evicted](lock-table-waited-for-a-dead-node.md) | fixed |
| stop | [After an upgrade, each login in turn waited a second for a prepared transaction](logins-queued-behind-an-upgrades-step.md) | fixed |
| stop | [One lost leaf of an unread index stopped the cluster](lost-index-page-stops-the-cluster.md) | fixed |
| stop | [A few transfers that failed made all others queue](missing-rows-collapse-the-rate.md) | fixed |
| stop | [A hot row that had moved was added up again for each waiter](moved-row-is-added-up-for-each-waiter.md) | fixed |
| stop | [A node whose path passed only small packets was never evicted](node-passes-only-small-frames.md) | fixed |
| stop | [A few waiters made a convoy at a busy payer's row](one-waiter-slows-every-chain.md) | fixed |
| stop | [An OR of two long ANDs was planned past any timeout](or-of-long-ands-was-planned-without-end.md) | fixed |
| stop | [A prepared transaction's lock on a lost page closed the whole cluster for good](prepared-lock-on-a-lost-page.md) | fixed |
| stop | [Under overload, reports starved logins and commits](reports-starve-logins-and-commits.md) | fixed |
| stop | [Sessions waited out the bound for the catalog one after another](sessions-wait-for-the-catalog-in-turn.md) | fixed |
| stop | [A process that had failed could not end while its log was stalled](stalled-log-kept-a-failed-process-alive.md) | fixed |
| stop | [A long query string of SET or LISTEN ignored a cancel, and held its thread](string-of-settings-ignored-a-cancel.md) | fixed |
| stop | [Takers of a table lock starved its readers](table-lockers-starve-readers.md) | fixed |
| stop | [`tidepool workload` waited for ever for a machine that was gone](workload-waited-for-a-lost-machine.md) | fixed |
| promise | [A long recovery retired the leaves that a tail was about to fill](a-long-recovery-retired-the-tail.md) | fixed |
| promise | [A replay waited behind its own writes](a-replay-waited-behind-its-own-writes.md) | fixed |
| promise | [Early timestamps stayed away for minutes after a burst of lost ranks](early-timestamps-stayed-away.md) | fixed |
| promise | [Every change of members emptied the busy sequences](every-epoch-emptied-the-sequences.md) | fixed |
| promise | [A follower passed its predecessor on its second hot row](follower-named-its-predecessors-too-early.md) | fixed |
| promise | [Behind HAProxy, vanished clients kept their locks, and a demotion ended transactions](haproxy-breaks-two-promises.md) | fixed |
| promise | [A holder that was answered at a Flush heard late of its lost lock](holder-answered-at-a-flush-heard-late.md) | fixed |
| promise | [The holder of a lost advisory lock heard of it late](holder-of-an-advisory-lock-hears-late.md) | fixed |
| promise | [On slow disks, one node's join ended every lease](join-on-slow-disks-ends-every-lease.md) | fixed |
| promise | [A large commit on a slow link passed for silent stores](large-commit-passes-for-a-silent-store.md) | fixed |
| promise | [Lazy transfers crawled after a restart or a few duplicates](lazy-transfers-crawled-by-habit.md) | fixed |
| promise | [A storm of logins cut off the superuser's](login-storm-cuts-off-the-superuser.md) | left |
| promise | [A long `--checkpoint-seconds` stopped commits](long-checkpoint-lag-stops-commits.md) | fixed |
| promise | [A node was demoted for its own exports](node-is-demoted-for-its-own-exports.md) | fixed |
| promise | [A second id in one transfer of a hundred took the rate to a twentieth](rare-second-id-ended-all-ranks.md) | fixed |
| promise | [A read, a conflict or a WITH ended the sharing of a hot row](reads-and-conflicts-ended-sharing.md) | fixed |
| promise | [A client whose machine had rebooted kept its locks](rebooted-client-keeps-its-locks.md) | fixed |
| promise | [A replay read all that a log kept for a backup](replay-read-what-was-kept-for-a-backup.md) | fixed |
| promise | [A recovery waited for ever for a page that all stores had lost](replay-waits-for-a-lost-page.md) | fixed |
| promise | [Two silent stores among many got sound nodes evicted](silent-stores-get-sound-nodes-evicted.md) | fixed |
| promise | [The simulator audited before a queued request had run](simulator-audited-before-a-queued-request.md) | fixed |
| promise | [A sound node stayed on probation](sound-node-stays-on-probation.md) | fixed |
| promise | [A timeout did not end a spill's or a slot's wait for the log](timeout-waits-for-a-slow-log.md) | fixed |
| promise | [Traced transfers never shared a hot row](traced-transfers-never-share-a-hot-row.md) | fixed |
| promise | [Two hot rows kept each other's chains going](two-hot-rows-kept-each-others-chains.md) | fixed |
| promise | [Unused channels held up a node's notifications](unused-channels-hold-up-notifications.md) | fixed |
| promise | [A large statement waited twice for a page](wait-for-a-page-outlasts-its-bound.md) | fixed |
| promise | [Inserts with ordered ids fell into waves after every epoch](waves-after-a-jump-of-the-ids.md) | fixed |

## statements

| Kind | Bug | Outcome |
|---|---|---|
| loss | [COPY threw input away and reported success](copy-dropped-input.md) | fixed |
| loss | [COPY FROM fails where PostgreSQL 15 leaves rows out](copy-is-stricter-about-its-end.md) | no bug |
| loss | [COPY TO wrote in a read-only transaction, and on a standby](copy-writes-in-a-read-only-transaction.md) | fixed |
| loss | [A purge by ctid deleted a row that an update had just rescued](ctid-survived-an-update.md) | fixed |
| loss | [WHERE CURRENT OF changed whichever row had the fetched key](current-of-went-by-key.md) | refused |
| loss | [A FOR loop over a query FOR UPDATE skipped rows that its body had written](for-update-loop-skipped-rows.md) | fixed |
| loss | [A materialized view that reads itself lost its earlier rows at REFRESH](refresh-reads-its-own-view-empty.md) | refused |
| loss | [A value was committed that could never be read again](stored-value-was-unreadable.md) | fixed |
| loss | [An upgrade rewrote booked values, or closed their table](upgrade-rewrote-booked-values.md) | fixed |
| wrong | [The array of a table's rows had no type, and two types could share a name](arrays-of-rows-had-no-type.md) | fixed |
| wrong | [A bare `tableoid` was that of the query's first table](bare-tableoid-took-the-first-table.md) | fixed |
| wrong | [A `name` of over 63 bytes was cut in binary format](binary-name-was-cut.md) | fixed |
| wrong | [A call ignored its arguments' domains](calls-ignored-domains.md) | fixed |
| wrong | [ON UPDATE CASCADE left an orphan if the new key was rounded back to the old one](cascade-rounds-back-to-the-old-key.md) | fixed |
| wrong | [A cascade deleted a row that another key RESTRICTs](cascade-took-a-restricted-row.md) | fixed |
| wrong | [The catalogs left out some options, and printed moments in UTC](catalogs-left-out-what-was-declared.md) | fixed |
| wrong | [COMMIT was allowed in a loop over UPDATE ... RETURNING](commit-in-a-loop-over-a-write.md) | fixed |
| wrong | [CREATE TABLE AS lost the domain of a UNION, a function or a COALESCE](computed-column-loses-its-domain.md) | fixed |
| wrong | [A WHERE missed a setting that its own statement had changed](condition-misses-a-new-setting.md) | fixed |
| wrong | [A condition that tells equal keys apart ran before the grouping](condition-split-a-group.md) | fixed |
| wrong | [COPY could commit on the first byte of a Sync](copy-committed-on-part-of-a-sync.md) | fixed |
| wrong | [COPY's WHERE ran before the defaults, and a volatile default missed the earlier rows](copy-computed-defaults-at-the-wrong-time.md) | fixed |
| wrong | [A ctid could be kept past its statement, and then matched a changed row](ctid-outlived-its-statement.md) | refused |
| wrong | [PREPARE's declared types rounded, and a declared domain was not checked](declared-parameter-types.md) | fixed |
| wrong | [A PL/pgSQL variable that starts as 'now' kept the time of the session's first call](default-of-now-was-read-once.md) | fixed |
| wrong | [A deferrable UNIQUE counted the rows of inheritance children](deferrable-unique-counts-childrens-rows.md) | fixed |
| wrong | [A deferred MATCH FULL was checked at once](deferred-match-full.md) | fixed |
| wrong | [Three details of definitions gave another answer here](details-of-definitions-differ.md) | fixed |
| wrong | [Each part of a statement fired its triggers by itself](each-writer-had-its-own-trigger-queue.md) | fixed |
| wrong | [An early check let a cascade take a statement's new rows](early-check-let-a-cascade-take-new-rows.md) | fixed |
| wrong | [SET's expressions and unread WITH queries ran in another order than PostgreSQL's](effects-came-in-another-order.md) | fixed |
| wrong | [EXECUTE INTO stopped at the first row, and ROW_COUNT was 0 after CREATE TABLE AS](execute-into-and-row-count.md) | fixed |
| wrong | [EXISTS ran a volatile subquery in its select list](exists-ran-a-subquery-in-its-select-list.md) | fixed |
| wrong | [A field of a query's row lost its domain](field-of-a-row-lost-its-domain.md) | fixed |
| wrong | [A function's dates were read by the last client's settings after DISCARD ALL](first-reading-outlived-discard.md) | fixed |
| wrong | [Fixes of small answers and of EXCLUSIVE MODE brought four bugs](fixes-of-small-answers-brought-bugs.md) | fixed |
| wrong | [Fixes of the binder and of copied definitions brought five bugs](fixes-of-the-binder-brought-bugs.md) | fixed |
| wrong | [A foreign key's check that had waited accepted another row under its parent's key](foreign-key-accepted-another-parent.md) | fixed |
| wrong | [Foreign keys stayed off after ENABLE TRIGGER ALL, and new ones began off](foreign-keys-stayed-disabled.md) | fixed |
| wrong | [Four rare statements silently differed from PostgreSQL](four-silent-differences.md) | fixed |
| wrong | [A function in FROM ran again for each outer row](function-in-from-ran-for-each-outer-row.md) | fixed |
| wrong | [BEFORE UPDATE triggers saw a stale generated value, and USING could overwrite one](generated-value-in-triggers-and-using.md) | fixed |
| wrong | [A group under `{0}` gave the whole match](group-that-is-never-repeated.md) | fixed |
| wrong | [Grouping sets took two keys for one](grouping-sets-merged-two-keys.md) | fixed |
| wrong | [A function in FROM ran though WHERE was false](guarded-function-runs-anyway.md) | fixed |
| wrong | [An EXCEPTION block caught a result that did not fit its type, and undid its writes](handler-catches-the-cast-of-return.md) | fixed |
| wrong | [hstore of a row with a constant timestamptz was folded into a shared plan](hstore-of-a-row-was-folded.md) | fixed |
| wrong | [width_bucket, DISTINCT aggregates and the order of jsonb ignored an ICU collation](icu-collation-was-ignored.md) | fixed |
| wrong | [An IMMUTABLE function that reads a table saw a later commit](immutable-function-saw-a-later-commit.md) | fixed |
| wrong | [A DELETE left an index entry behind if an IMMUTABLE function had changed its answer](index-of-a-function-that-is-not-immutable.md) | fixed |
| wrong | [Inlining a SQL function changed what a statement meant](inlining-changed-a-statements-meaning.md) | fixed |
| wrong | [Partitions by ranges of jsonb ignored the database's ICU collation](jsonb-ranges-ignore-icu.md) | refused |
| wrong | [A function in FROM ran for rows that WHERE had ruled out](lateral-function-runs-for-dropped-rows.md) | fixed |
| wrong | [Four small answers silently differed from PostgreSQL](listed-differences-were-wrong-answers.md) | fixed |
| wrong | [A constant ignored the styles, and a template the types of its literals](literal-read-once-for-all.md) | fixed |
| wrong | [In a procedure, any CALL, SET or DDL made the loops around it read all their rows](loop-is-read-at-any-call.md) | fixed |
| wrong | [A foreign key acted before the triggers of a row that moved to another partition](moved-row-cascades-too-early.md) | fixed |
| wrong | [A WITH query in a view ran once for each row of a join](nested-with-runs-for-each-row.md) | fixed |
| wrong | [An ALTER TYPE that changed only the collation did not check a CHECK again](new-collation-left-a-check-unchecked.md) | fixed |
| wrong | [A new row passed for one that had moved](new-row-passed-for-a-moved-one.md) | fixed |
| wrong | [A built-in of PostgreSQL 16 to 18 hid a user's function](newer-built-in-hid-a-users-function.md) | fixed |
| wrong | [`information_schema` called no view updatable](no-view-is-called-updatable.md) | fixed |
| wrong | [Some oddities of PostgreSQL give another answer here](oddities-are-not-followed.md) | fixed |
| wrong | [An index of the last release missed rows after the fixes of collations](old-index-no-longer-matches.md) | fixed |
| wrong | [A generated column or a partition key of an earlier release kept its old answer](old-rows-keep-old-answers.md) | fixed |
| wrong | [ON CONFLICT DO UPDATE moved a row to another partition](on-conflict-moved-a-row.md) | fixed |
| wrong | [One named window became two](one-named-window-becomes-two.md) | fixed |
| wrong | [A function's output parameters were not checked against their domains](output-parameter-skipped-its-domain.md) | fixed |
| wrong | [A user's aggregate ignored its argument's collation](own-aggregate-ignored-the-collation.md) | fixed |
| wrong | [A parameter forgot its domain](parameter-forgets-its-domain.md) | fixed |
| wrong | [A parameter that stood for two columns was cut to the type of the first](parameter-was-cut-to-its-first-type.md) | fixed |
| wrong | [A primary key that was added to a parent let its children keep NULLs](parents-key-left-children-nullable.md) | refused |
| wrong | [The planner trusted an unfinished key, and one list for two subqueries](planner-trusted-the-wrong-keys.md) | fixed |
| wrong | [Five corners of PL/pgSQL](plpgsql-corners.md) | fixed |
| wrong | [The default of a polymorphic parameter was rounded](polymorphic-default-is-rounded.md) | fixed |
| wrong | [A portal took its snapshot and its locks at Execute, and not at Bind](portal-began-at-execute.md) | fixed |
| wrong | [The pretty form of a constraint dropped TRIM's brackets](pretty-constraint-dropped-trims-brackets.md) | fixed |
| wrong | [A printed definition called another overload than the kept one](printed-definition-meant-something-else.md) | fixed |
| wrong | [A regular expression knew all of Unicode's letters under COLLATE "C"](regular-expression-ignored-collation-c.md) | fixed |
| wrong | [After a rename, DDL missed another connection's temporary view](rename-hides-a-temporary-view.md) | fixed |
| wrong | [A replaced function revived a stale index](replaced-function-revived-a-stale-index.md) | fixed |
| wrong | [The check of replica identities guessed which partitions a write reaches](replica-identity-went-by-a-guess.md) | fixed |
| wrong | [A restored view called another overload, if only a domain told the two apart](restored-view-called-another-overload.md) | fixed |
| wrong | [`old.tableoid` and `new.tableoid` named the parent](returning-named-the-parent.md) | fixed |
| wrong | [ALTER TYPE of a partitioned table left orphans](retyped-key-left-orphans.md) | fixed |
| wrong | [After ALTER TYPE a partial index depended on each writer's time zone](retyped-partial-index.md) | fixed |
| wrong | [ROW_COUNT missed a row that had a NULL](row-count-missed-a-null.md) | fixed |
| wrong | [A row moved out of a partitioned table that a foreign key refers to, and left orphans](row-left-a-referenced-subtree.md) | fixed |
| wrong | [The row of a function in FROM lost its type](row-of-a-function-lost-its-type.md) | fixed |
| wrong | [A row parameter skipped its domains after DDL](row-parameter-skips-its-domains.md) | fixed |
| wrong | [A value of a table's row type was not checked against its columns' domains](row-type-skipped-its-domains.md) | fixed |
| wrong | [One who had waited for a transaction's row did not see that transaction's DDL](rows-are-let-go-before-definitions.md) | fixed |
| wrong | [A volatile WHERE ran for many rows before the first was written](rows-were-read-ahead-of-writes.md) | fixed |
| wrong | [A SCROLL cursor ran its whole query when it was declared](scroll-cursor-ran-ahead.md) | fixed |
| wrong | [Three fixes brought wrong answers of their own](second-fixes-of-guards-rows-and-key-shares.md) | fixed |
| wrong | [A sequence gave out values again after ALTER SEQUENCE OWNED BY was rolled back](sequence-repeated-values-after-owned-by.md) | fixed |
| wrong | [SET CONSTRAINTS did deferred work out of order](set-constraints-reorders-deferred-work.md) | fixed |
| wrong | [ON DELETE SET DEFAULT stored the partition's default](set-default-used-the-partitions.md) | fixed |
| wrong | [A function in SQL that returns a set ran to its end under a LIMIT](set-function-runs-to-its-end.md) | fixed |
| wrong | [A skipped write hid a function's write](skipped-write-hides-a-functions-write.md) | fixed |
| wrong | [A part of a sort key shared a volatile aggregate with the select list](sort-key-shared-a-volatile-aggregate.md) | fixed |
| wrong | [`statement_timestamp()` advanced within a query string](statement-timestamp-advances-in-a-query-string.md) | fixed |
| wrong | [In ON CONFLICT and MERGE, `SET (a, b) = (SELECT ...)` ran its subquery once for each column](subquery-of-several-columns-runs-for-each.md) | fixed |
| wrong | [A suspended portal found a later row](suspended-portal-had-no-snapshot.md) | fixed |
| wrong | [Another connection could drop what a temporary object needed](temporary-object-loses-its-ground.md) | fixed |
| wrong | [The temporary schema was passed over in the search path](temporary-schema-was-missed-in-the-path.md) | fixed |
| wrong | [A total over a sorted view counted only one page](total-over-a-sorted-view.md) | fixed |
| wrong | [Two volatile calls became one](two-volatile-calls-become-one.md) | fixed |
| wrong | [A unique index ignored the equality of its operator class](unique-index-ignored-its-operator-class.md) | fixed |
| wrong | [A partition's own UNIQUE was silently not made](unique-of-a-partition-was-dropped.md) | fixed |
| wrong | [An unused aggregate's volatile argument never ran](unused-aggregate-skipped-its-effects.md) | fixed |
| wrong | [After an upgrade, a unique index could take a duplicate](unverified-index-took-duplicates.md) | fixed |
| wrong | [An UPDATE OF trigger did not fire through a parent, or for a generated column](update-of-trigger-was-skipped.md) | fixed |
| wrong | [An UPDATE computed generated columns and checked domains that it did not touch](update-redid-untouched-columns.md) | fixed |
| wrong | [An upgrade kept a call's old type in indexes and views](upgrade-kept-a-calls-old-type.md) | fixed |
| wrong | [An upgrade left an index on a mended function stale](upgrade-leaves-a-function-index-stale.md) | fixed |
| wrong | [An upgrade missed the indexes whose functions had mended queries](upgrade-missed-indexes-of-mended-queries.md) | fixed |
| wrong | [An upgrade rebuilt a sound index in another time zone](upgrade-rebuilt-a-sound-index-in-another-zone.md) | fixed |
| wrong | [An upgrade rebuilt a sound index without its clients' settings](upgrade-rebuilt-an-index-without-clients-settings.md) | fixed |
| wrong | [An upgraded index on a cast over COLLATE missed its rows](upgraded-index-over-a-collated-cast.md) | fixed |
| wrong | [A literal argument ignored its domain's interval, and a cast to a domain overrode COLLATE](value-entered-a-domain-otherwise.md) | fixed |
| wrong | [A running routine's variable kept a label's old name](variable-kept-a-renamed-label.md) | fixed |
| wrong | [A view's trigger and a procedure skipped a domain's check](view-and-procedure-skip-a-domain.md) | fixed |
| wrong | [A write through a view stored the table's default, where PostgreSQL stores the view's](view-took-its-tables-default.md) | fixed |
| wrong | [JDBC could not call a procedure with an OUT parameter, or called another](void-parameter-of-a-call-was-dropped.md) | fixed |
| wrong | [A volatile key was computed twice](volatile-key-computed-twice.md) | fixed |
| wrong | [A percentile of a volatile row lost its collation](volatile-row-loses-its-collation.md) | fixed |
| wrong | [A volatile set in a select list was made once for all rows, or for rows that a join dropped](volatile-set-is-made-once.md) | fixed |
| wrong | [A volatile subquery that reads no outer row was dropped, or ran twice](volatile-subquery-was-dropped.md) | fixed |
| wrong | [A BEFORE trigger's WHEN found the generated columns of NEW null](when-saw-no-generated-values.md) | fixed |
| wrong | [An xml value lost its declaration when it was stored](xml-loses-its-declaration.md) | fixed |
| stop | [ANALYZE at the first site ended a standby's readers](analyze-ends-a-standbys-readers.md) | fixed |
| stop | [A COMMIT scanned the table for each mended orphan](commit-scanned-for-each-mended-orphan.md) | fixed |
| stop | [A regular expression with thousands of groups took gigabytes and a minute](groups-of-a-regular-expression-take-gigabytes.md) | fixed |
| stop | [Changes that are instant in PostgreSQL rewrote or read the table](instant-migration-rewrites-the-table.md) | fixed |
| stop | [REFRESH MATERIALIZED VIEW failed once the view had a megabyte of rows](large-refresh-failed.md) | fixed |
| stop | [A migration after an upgrade stopped the inserts](migration-after-an-upgrade-stopped-the-inserts.md) | fixed |
| stop | [DDL on an old partition stopped all payments while a report was open](online-ddl-stops-payments.md) | fixed |
| stop | [A refusal made a table of the last release unreadable](refused-pattern-closed-an-old-table.md) | fixed |
| stop | [REINDEX did not let the upgrade try again, if the table had no index left](reindex-leaves-a-table-stuck.md) | fixed |
| stop | [A ROLLUP with many groups ran out of memory](rollup-runs-out-of-memory.md) | fixed |
| stop | [A sliding window was summed anew for each row](sliding-sum-is-quadratic.md) | fixed |
| stop | [An upgraded function's body failed at a bare `tableoid`](upgraded-body-with-a-bare-tableoid.md) | fixed |
| stop | [Checks that waited for their turn filled a node's memory](waiting-checks-fill-memory.md) | fixed |
| promise | [One ALTER TABLE could not add a foreign key before the key that it refers to](alter-table-in-the-order-written.md) | fixed |
| promise | [ANALYZE of several tables deadlocked with migrations, and ignored SKIP_LOCKED](analyze-still-deadlocks-and-waits.md) | fixed |
| promise | [A cascade took a row that its trigger had changed, and an increment skipped a check that had changed](cascade-or-increment-passed-what-had-changed.md) | fixed |
| promise | [A concurrent index on the live partition failed payments with 40P01](concurrent-index-deadlocks-payments.md) | fixed |
| promise | [A cursor that was to be planned for all its rows was planned for some](cursor-for-all-rows-was-planned-for-some.md) | fixed |
| promise | [A deferred check failed where PostgreSQL has none](deferred-check-knows-no-row.md) | fixed |
| promise | [A deferred unique check came before the trigger that mends it](deferred-unique-check-comes-too-early.md) | fixed |
| promise | [A ledger's everyday queries read whole tables](everyday-queries-lose-their-indexes.md) | fixed |
| promise | [The examples destroyed money on a transfer to oneself, and made a cent from 0.005](examples-did-not-conserve-money.md) | fixed |
| promise | [A statement was rolled back because its client had exited](exited-client-loses-its-statement.md) | fixed |
| promise | [A finished portal refused FETCH, and an empty one a second Execute](finished-portal-could-not-be-asked-again.md) | fixed |
| promise | [A cursor that can't scroll failed at MOVE 0, and allowed FETCH PRIOR at its start](forward-cursor-could-not-stay.md) | fixed |
| promise | [Four small faults that drivers and loads met](four-small-faults-that-drivers-and-loads-met.md) | fixed |
| promise | [An index could be attached with a partition's bounds](index-attached-with-bounds.md) | fixed |
| promise | [A joined column took one side's domain](joined-column-takes-one-sides-domain.md) | fixed |
| promise | [A cursor FOR UPDATE met READ ONLY at its first FETCH](locking-cursor-was-judged-late.md) | fixed |
| promise | [A lookup that found nothing failed for a NOT NULL domain](lookup-fails-for-a-not-null-domain.md) | fixed |
| promise | [The regression replay's rules let whole kinds of statement give any answer](loose-rules-hid-differences.md) | fixed |
| promise | [CREATE TABLE AS refused the NULLs of its own query, in a domain that is NOT NULL](new-table-refused-its-own-nulls.md) | fixed |
| promise | [Clients could not begin with TLS, or ask for protocol 3.2](newer-client-options-are-refused.md) | fixed |
| promise | [A parent could not be altered while its child awaited a deferred check](parent-is-not-altered-before-a-deferred-check.md) | fixed |
| promise | [A partition of NULLs refused a write that rules it out](partition-of-nulls-refused-a-write-that-skips-it.md) | fixed |
| promise | [A partition's row could not be passed as its parent's](partitions-row-was-not-its-parents.md) | fixed |
| promise | [A later error in a pipeline undid a completed DISCARD ALL](pipeline-undid-what-runs-alone.md) | fixed |
| promise | [PREPARE accepted an exported snapshot, and an advisory lock that its session shared](prepare-kept-what-is-the-sessions.md) | fixed |
| promise | [Two statements of PostgreSQL's regression tests seemed to have stopped working](replay-has-two-new-errors.md) | no bug |
| promise | [ROWS FROM refused a set of `void`](rows-from-refused-a-set-of-void.md) | fixed |
| promise | [A second Execute of a RESET portal closed the connection](second-execute-of-a-reset-hangs-up.md) | fixed |
| promise | [A few statements that PostgreSQL turns down were run](statement-that-postgresql-turns-down.md) | fixed |
| promise | [A setting that is on or off took no prefix of those words](switch-took-no-prefix.md) | fixed |
| promise | [Ninety unusual valid statements fail with an error other than 0A000](unusual-statements-get-other-errors.md) | left |
| promise | [An upgraded function was not found by the text that made it](upgraded-function-lost-its-signature.md) | fixed |
| promise | [An upsert failed for a row that its condition leaves alone](upsert-checks-a-policy-before-its-condition.md) | fixed |
| promise | [USING INDEX said that another table's index does not exist](using-index-of-another-table.md) | fixed |
| promise | [Some valid statements got an error other than 0A000](valid-statements-got-other-errors.md) | fixed |
| promise | [The other lines of "What differs" can't silently give other rows](what-differs-line-by-line.md) | no bug |
| promise | [A window's FILTER did not guard its argument](window-filter-does-not-guard.md) | fixed |
| promise | [A writing WITH query beside a function failed an UPDATE](writing-cte-and-a-function-fail-an-update.md) | fixed |

## stores

| Kind | Bug | Outcome |
|---|---|---|
| loss | [`accept-loss --without N` also accepted two bad disks, in any slice](accept-loss-gives-up-more-than-it-names.md) | fixed |
| loss | [`accept-loss` skipped a whole store that an earlier command had given up](accept-loss-skips-a-store-that-is-back.md) | fixed |
| loss | [`accept-loss --without N` lost commits that a running store had](accept-loss-skips-the-former-holder.md) | fixed |
| loss | [A cold start on two bad disks served before a witness that was in service](cold-start-serves-before-its-witness.md) | fixed |
| loss | [In files of format 3, a client's bytes could pass for a batch](forged-batch-in-old-files.md) | fixed |
| loss | [A client's bytes were replayed as a store's own records](forged-batch.md) | fixed |
| loss | [A node's death lost inserts into a range that had just been emptied](heir-takes-pending-inserts-for-repeats.md) | fixed |
| loss | [A witness that came late did not stop two bad disks](late-witness-goes-unheard.md) | fixed |
| loss | [A node that was being stopped lost part of its last commit when another died](leaver-takes-late-installs-along.md) | fixed |
| loss | [A list that named one store of three was taken for a quorum](node-lists-one-store.md) | fixed |
| loss | [Two bad disks lose commits silently if no survivor has heard from the old one](old-disk-that-no-one-can-tell.md) | left |
| loss | [An empty disk passed for whole if the first map that it heard was old](old-map-clears-an-empty-disk.md) | fixed |
| loss | [Read errors that passed destroyed intact pages](passing-read-errors-destroyed-pages.md) | fixed |
| loss | [One bad disk lost a commit while another store was dead](stand-in-vouches-for-itself.md) | fixed |
| loss | [The status said that giving up a store lost nothing, beside a disk that was known to be bad](status-overlooks-a-known-loss.md) | fixed |
| loss | [A late node did not stop a successor that had copied an old disk](successor-forgets-its-sources.md) | fixed |
| loss | [Two bad disks lost commits silently, though a survivor knew better](two-bad-disks.md) | fixed |
| loss | [A cold start on two bad disks did not wait for a witness that had once been away](witness-that-was-away-not-awaited.md) | fixed |
| loss | [Six stores in zones started after two bad disks, without acknowledged commits](witnesses-come-too-late.md) | fixed |
| wrong | [A new process adopted another cluster with the same secret](new-process-adopts-another-cluster.md) | fixed |
| wrong | [A restarted node joined another cluster](restarted-node-joins-another-cluster.md) | fixed |
| stop | [Over a slow link, a catch-up sent its data many times](catch-up-over-a-slow-link.md) | fixed |
| stop | [After a power cut and one lost disk, the cluster waited for a store that had died before](cold-start-waits-for-a-dead-store.md) | left |
| stop | [A commit that was larger than the space left stalled its node, again and again](commit-larger-than-the-space-left.md) | fixed |
| stop | [Copies of a cluster that was stopped in handovers never started](copied-in-a-handover-never-starts.md) | fixed |
| stop | [A cut between two of three zones stopped every node](cut-between-two-zones.md) | fixed |
| stop | [A store that only the leader could not reach lost its vote, unseen](cut-store-loses-its-vote.md) | fixed |
| stop | [On small full disks, DROP did not end the full state](drop-on-small-full-disks.md) | fixed |
| stop | [After a million dropped trees, idle stores wrote for ever](dropped-trees-rewritten.md) | fixed |
| stop | [Two nodes were evicted on separate machines, with no fault injected](evictions-without-a-fault.md) | no bug |
| stop | [On full disks, reads hung](full-disks-reads.md) | fixed |
| stop | [On full disks a recovery never ended](full-disks-recovery.md) | fixed |
| stop | [LOCK TABLE let any commit use up the reserve of full disks](full-disks-reserve.md) | fixed |
| stop | [Stores that were restarted on full disks never served again](full-stores-could-not-boot.md) | fixed |
| stop | [Full stores stopped cleaning with a twentieth of their files still garbage](full-stores-keep-garbage.md) | fixed |
| stop | [Full stores that lack more than their reserves hold can't boot](full-stores-lack-more-than-their-reserves.md) | fixed |
| stop | [A store that had lost nothing could take its disk for an old one](good-disk-passed-for-old.md) | fixed |
| stop | [The last release opened upgraded stores, and marked their disks as bad](last-release-wrecks-upgraded-stores.md) | fixed |
| stop | [After two old disks, a late store's Raft log conflicted with the others'](late-witness-breaks-raft.md) | fixed |
| stop | [A cluster of 180 stores kept no leader](many-stores-kept-no-leader.md) | fixed |
| stop | [A new store with `--cluster` took another cluster's map](new-store-takes-another-clusters-map.md) | fixed |
| stop | [A store that was upgraded on a full disk could not tell a bad sector](no-witness-file-on-a-full-disk.md) | fixed |
| stop | [With one store full and another dead, commits spent the reserve, and DROP hung](one-full-store-and-one-dead.md) | fixed |
| stop | [With one store full and another silent, commits spend the reserve](one-full-store-and-one-silent.md) | fixed |
| stop | [A store that was paused does not serve again if another dies](paused-store-then-a-death.md) | left |
| stop | [The planner kept deposing the leader of many stores](planner-deposes-the-leader.md) | fixed |
| stop | [A disk that was put back stopped its store for an earlier, harmless start](put-back-disk-reopens-a-trial.md) | fixed |
| stop | [One request outlasted an audit's patience of 12 s](request-outlasted-twelve-seconds.md) | no bug |
| stop | [A seat was given to a store that could not take it over](seat-given-across-a-cut.md) | fixed |
| stop | [A second process that took itself for a store became a second leader](second-process-as-a-store.md) | fixed |
| stop | [A name whose first address was silent could never be called](silent-address-hid-the-next.md) | fixed |
| stop | [With one name server dead, no link could be made](slow-lookup.md) | fixed |
| stop | [A cold start beside a dead store stalled, if the wiped store was the quicker one](stand-in-loses-a-race-with-a-wiped-peer.md) | fixed |
| stop | [A restarted store said that it was ready before it was a voter again](store-is-ready-before-it-votes.md) | fixed |
| stop | [A test restarted a store more slowly than the others heal](test-outlasted-the-healing-delay.md) | no bug |
| stop | [An address in `--stores` where no store ran hid the store of that position](unused-address-hides-a-store.md) | fixed |
| stop | [A member that could not commit kept out a node that could](useless-member.md) | fixed |
| stop | [Stores were made voters just as they had to heal a lost zone](voters-are-added-while-a-zone-is-silent.md) | fixed |
| stop | [A store that woke from a pause waited for good for a dead one](woken-store-wrote-off-a-dead-one.md) | fixed |
| stop | [A write waited without end for a page that could not be read](write-waits-for-a-page.md) | fixed |
| promise | [A node's first 08007 raised no alert](alert-misses-the-first-unknown-outcomes.md) | fixed |
| promise | [During a long statement, a join or a restart of the stores evicted healthy nodes](busy-thread-makes-no-links.md) | fixed |
| promise | [`check` failed on sound clusters](check-fails-on-sound-clusters.md) | fixed |
| promise | [`check` passed over the copies of a slice that their store did not serve](check-passes-over-a-slice-that-is-not-served.md) | fixed |
| promise | [Commands acted on another cluster than `--dir` named](commands-act-on-another-cluster.md) | fixed |
| promise | [Commits that fitted only one by one ended with an unknown outcome](commits-that-fit-only-one-by-one.md) | fixed |
| promise | [The console's link named a dead node](console-link-names-a-dead-node.md) | fixed |
| promise | [The last fix for the simulator's seed 430 had no scripted test](detour-resumes-without-a-test.md) | fixed |
| promise | [An encrypted store refused a fresh disk for its logs](encrypted-log-disk.md) | fixed |
| promise | [A full store could not be relieved, removed or healed away](full-store-keeps-its-seats.md) | fixed |
| promise | [A store with no free byte said that it had space, while commits got 53100](full-store-says-it-has-space.md) | fixed |
| promise | [Full stores put a node on probation](full-stores-put-a-node-on-probation.md) | fixed |
| promise | [On full disks, only the first abandoned tree was freed](garbage-stays-on-full-disks.md) | fixed |
| promise | [A store whose disk hung was shown as serving](hanging-disk-shows-as-serving.md) | fixed |
| promise | [A large commit waited two minutes for a log whose stores were down](large-commit-waits-for-a-dead-log.md) | fixed |
| promise | [Nothing was healed while the leader's disk was full or hung](leader-with-a-bad-disk-stops-healing.md) | fixed |
| promise | [Spaces in a list of stores made a healthy cluster look down](list-of-stores-with-spaces.md) | fixed |
| promise | [On full disks, LISTEN failed, though reads are promised to go on](listen-fails-on-full-disks.md) | fixed |
| promise | [A dead node's log was not retired, if the coordinator had heard of the death from a peer](log-taken-for-retired-too-soon.md) | fixed |
| promise | [Does a one-way cut between stores act as a full one?](one-way-cut-between-stores.md) | no bug |
| promise | [`remove-store` took a zone's last working store](removal-counts-a-dead-stores-zone.md) | fixed |
| promise | [A store's removal was refused just after another had joined](removal-refused-after-a-join.md) | fixed |
| promise | [A store that was to replace a dead one exited, or was said to have its share too soon](replacing-a-dead-store.md) | fixed |
| promise | [The status counted a store that no node could reach](status-counts-a-cut-off-store.md) | fixed |
| promise | [The status counted a successor that needed both of its peers](status-counts-a-successor-that-boots.md) | fixed |
| promise | [With several stores missing, the status named no step](status-names-no-step-for-a-lost-zone.md) | fixed |
| promise | [The status offered an upgrade to a cluster that had the newest format](status-offers-an-upgrade-while-down.md) | fixed |
| promise | [On full disks, a temporary table could not be dropped](temporary-table-not-dropped-on-full-disks.md) | fixed |
| promise | [No timeout ended a commit's wait for a slow log](timeout-does-not-end-a-commit.md) | fixed |
| promise | [Notifications piled up for the youngest node after it had gone](youngest-node-never-given-up.md) | fixed |
| promise | [After an outage, two copies could share a zone for good](zone-does-not-get-its-share-back.md) | fixed |
