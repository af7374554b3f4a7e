# Journal

One file for each design decision: the problem, the options tried, their numbers, and the wrong
guesses. Each says what was true when it was written; [ARCHITECTURE.md](../ARCHITECTURE.md) and the
crates' READMEs say what is true now. [bugs/](bugs/README.md) has a file for each bug.

## The founding decisions

- [Pages hold only committed data](committed-only-pages.md)
- [A commit is one record in one log](one-log-record.md)
- [One counter gives all timestamps](central-timestamps.md)
- [Increments don't hold their row](escrow.md)
- [More spellings are increments](other-increments.md)
- [Beside Oracle RAC, Db2 pureScale and PolarDB-MP](prior-art.md)
- [The first version's figures](first-figures.md)
- [What the first fixes after `69d893fa` cost](cost-of-the-first-fixes.md)
- [What the fixes of locks, the feed and the binder cost](cost-of-the-second-fixes.md)
- [What all the fixes after `69d893fa` cost](cost-of-all-the-fixes.md)
- [What 0.6 costs](cost-of-0.6.md)
- [What the proof against frozen machines costs](cost-of-the-proof.md)
- [Settling a query's meaning before rewriting it](meaning-before-rewriting.md)

## The commit path

- [Taking the timestamp beside the claims](early-timestamps.md)
- [Passing on a hot row before the log is synced](unlock-when-stamped.md)
- [Handing a hot row over when COMMIT arrives](handing-over-at-commit.md)
- [Naming the next holder of a hot row in advance](nominating-the-next-holder.md)
- [A hot row's frames go first, and its waiters stand in cohorts](cohorts.md)
- [A row's locks cost the same in any crowd](crowds-at-one-row.md)
- [Passing on a hot row before its writer commits](passing-hot-rows-on.md)
- [Rehearsing a transaction, so that any spelling can join a chain](rehearsals.md)
- [Chains under overload](overloaded-chains.md)
- [Speculate first, and find out later whether the commit is in hand](speculation-without-looking-ahead.md)
- [One gate for everything that may run again](one-gate.md)
- [Sequence blocks follow demand](sequence-blocks.md)
- [Sequences keep PostgreSQL's order](ordered-sequences.md)
- [SKIP LOCKED at the head of a queue](taking-from-a-queue.md)
- [No slow mode at hot rows](no-slow-mode.md)
- [A second run guesses again](second-guesses.md)
- [Neighbours of the tuned transfer](neighbours.md)
- [A mark says that a row was written under FOR UPDATE](seized-rows.md)
- [No statement may cost its node the lease](huge-commits.md)
- [A switch for every shortcut, and the first verdicts](a-switch-for-every-shortcut.md)
- [A whole day: the convoy was not where we looked](a-whole-day.md)

## Pages and the shared cache

- [The baseline: pages travel, and every write takes a lock](baseline.md)
- [One mechanism for pages and operations](one-mechanism-for-placement.md)
- [What should travel: the three modes side by side](placement-modes.md)
- [Splits without a log record](splits-without-a-log-record.md)
- [Old snapshots: who gives way](old-snapshots.md)
- [Splitting a busy tail ahead of its rows](splitting-tails-ahead.md)
- [Making ordered ids cheap](drawing-early.md)
- [Ids are ordered where they are drawn](ranked-draws.md)
- [Increments beside triggers and policies](increments-beside-triggers.md)
- [A request tells its own course](courses.md)
- [Retiring empty leaves](retiring-empty-leaves.md)
- [Merging sparse leaves](merging-leaves.md)
- [Bulk loads: gaps, and splitting before filling](bulk-loads.md)
- [Transfers whose pages are not cached](cache-misses.md)
- [One read of the disk for a page, and none for an insert](hollow-pages.md)
- [The steady state beyond the caches](steady-state.md)

## Failure and recovery

- [Leases without a disk, and nodes that never look for the leader](leases.md)
- [Slow nodes, lost packets and cheap epochs](slow-nodes.md)
- [Faults at full load, storms of logins, and starved hosts](faults-at-peak.md)
- [A crash is proved, and not waited out](proof-of-death.md)
- [A short lease that the stores grant: the model](leases-from-the-stores.md)
- [A short lease from a quorum of the voters](leases-from-the-voters.md)
- [Clocks that stop with their machine](clocks-that-stop.md)
- [Evictions in a row](evictions-in-a-row.md)
- [Opening first, and replaying lazily](lazy-replay.md)
- [Loads on slow links](loads-on-slow-links.md)
- [No install is late, and a lost page quarantines its tree](no-late-installs.md)
- [Epochs that cost the same for any cache](cheap-epochs.md)
- [Demanding that the rate comes back](rates-after-faults.md)
- [Leases while an entry is slow to commit](leases-beside-slow-disks.md)
- [What failures cost, measured](control-plane-timings.md)
- [Raft on disks that may be wiped or rolled back](raft-on-forgetful-disks.md)
- [A node that has a lease but no log](losing-the-stores.md)
- [Who gives way when nodes can't reach each other](who-gives-way.md)
- [Whom DDL makes run again, and how](ddl-beside-queues.md)
- [Checkpoints as deltas, and replaying before opening](deltas-and-eager-replay.md)
- [Replaying only what may be lost](replaying-less.md)
- [Open transactions outlive another node](outliving-a-node.md)
- [Two writes that each reached one store](ghost-writes.md)
- [What a node says when it turns a client away](turning-clients-away.md)
- [Drains that a pool does not notice](unnoticed-drains.md)

## The stores

- [The stores' engine: our own journal, or fjall and raft-engine](store-engine.md)
- [What a commit's sync waits for](store-syncs.md)
- [The third store: neither waiting for it nor burying it](store-flow-control.md)
- [Cleaning the page journal without stalling it](store-cleaning.md)
- [Reads that wait for nothing but their own bytes](store-threads.md)
- [Less disk: smaller pages, earlier cleaning, and deleted rows](store-space.md)
- [An index of pages that does not grow with history](store-index.md)
- [A store that boots: what it must do before it answers](store-boots.md)
- [One store is dead and another restarts; and what an old disk gives away](a-dead-store-and-a-restart.md)
- [Stores that heal, and disks that may be old: the models](healing-stores.md)
- [Slices, and a map that moves them](slices.md)
- [A planner that leaves Raft its thread](store-planner.md)
- [180 stores, and a history that is generated](many-stores.md)
- [Three terabytes, and tails on a slow network](three-terabytes.md)
- [A restart that costs what it missed, and a shorter silence](store-restarts.md)
- [Other groups as witnesses of an old disk](witnesses.md)
- [Waiting for every witness, and heeding a late one](late-evidence.md)
- [Judging a start again, however much later](saved-trials.md)
- [Why a store that was written off needs both peers](written-off-store-needs-both-peers.md)
- [A store returns beside a dead peer](the-stores-register.md)
- [An operator who takes the status at its word](operator-in-the-stores-tests.md)
- [A store whose disk is full](store-full-disk.md)
- [Adding stores to a running cluster](store-growth.md)
- [What 300 GB showed about catching up](three-hundred-gigabytes.md)

## Processors, threads and the network

- [Where the CPU goes, and what did not save any](where-the-cpu-goes.md)
- [Building with a recorded profile](profile-guided-builds.md)
- [One benchmark runner](one-benchmark-runner.md), and [the figures of the first release](figures-of-the-first-release.md)
- [What the protocol and the session cost](protocol-cost.md)
- [The path of a statement, and BOLT](the-statement-path.md)
- [Flat programs, in one envelope](flat-programs.md)
- [A thinner engine](thin-engine.md)
- [What other banks' transfers paid for](other-banks.md), and [cliffs in common spellings](cliffs-in-common-spellings.md)
- [Locks in turn, and plans with a way back](locks-in-turn.md)
- [Links between processes](links.md)
- [Fewer frames for a transfer that is sent a statement at a time](fewer-frames.md)
- [Five trips that need not be made](trips-not-made.md)
- [The interactive rows: frames by kind, and what is left](frames-by-kind.md)
- [No claims on an index that no one reads, and the frames that remain](unread-indexes.md)
- [The fixes and the transport, measured against the last release](fixes-and-transport-measured.md)
- [The executor, the lease and intents, measured together](executor-and-lease-measured.md)
- [Transfers, the feed and a standby, measured after parallel work came](workers-and-feed-measured.md)
- [A relay for small frames](relay.md)
- [When a thread rests and relays](crowded-threads.md)
- [What the runtime costs an interactive transfer](choppy-threads.md)
- [Shedding overload at the door](overload.md)
- [Nodes of several threads, at a bank's load](a-banks-load.md)
- [A stand-in for many machines](a-stand-in-for-many-machines.md)
- [Admitting by the local queue](admitting-by-the-local-queue.md)
- [Clients that give up](clients-that-give-up.md)
- [Pacing logins by what they take now](pacing-logins.md)
- [The tail of payday](payday-tail.md)
- [Payday with 30 million accounts](payday-at-full-size.md)
- [Payday: fewer bytes, page writes and cache misses](payday-bytes-and-misses.md)
- [Have the new mechanisms slowed anything?](nothing-slower.md)
- [The package against PostgreSQL 18.6](the-package-measured.md)
- [Release 0.6, against 0.5, the first version and PostgreSQL](release-0.6-measured.md)
- [Event loops rest while CPU is short](resting-event-loops.md)
- [Cold caches, and who gets a core](cores-and-caches.md)
- [One host, many threads](one-host-many-threads.md)
- [Several members in one node](several-members-in-a-node.md)
- [One node, one runtime](one-runtime.md)
- [The node is the unit](the-node-is-the-unit.md)
- [What helped on separate machines, and what did not](separate-machines.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Where the time goes in release 0.6](where-the-time-goes-in-0.6.md)
- [Changes of members at the peak](changes-of-members-at-the-peak.md)
- [Measures that noise can't spoil](measures-against-noise.md)
- [The first figures from separate machines](first-scaling-figures.md)

## SQL

- [A bug in SQL costs a session, not a node](bugs-in-sql.md)
- [Values that describe themselves, and PostgreSQL's overloads to the letter](values-and-overloads.md)
- [One array of slots, and an evaluator that never waits](executor-slots.md)
- [The planner takes every table to be large](planning-without-statistics.md)
- [Joins through an index that is not unique](range-joins.md)
- [Statistics are samples that each thread takes for itself](sampled-statistics.md)
- [Cliffs on a payment's path](cliffs-on-a-payments-path.md)
- [A statement keeps a plan for each set of answers about its values](plans-for-values.md)
- [Outer joins, EXISTS and IN are ordered with all other joins](one-join-graph.md)
- [Conditions and limits go down to the scans](limits-and-conditions-pushed-down.md)
- [A short query takes no snapshot](reading-at-a-guess.md)
- [A guess that is refused settles, and never starts again](settling-a-guess.md)
- [Fewer hops for reads](fewer-hops-for-reads.md)
- [Neighbouring leaves share a home](runs-of-leaves.md)
- [PL/pgSQL compiles to jumps](plpgsql.md)
- [The catalog is an immutable snapshot, reloaded whole](catalog-cache.md)
- [After DDL a node reads only what has changed, and keeps its plans](catalog-deltas.md)
- [Definitions keep what their names meant](stored-names.md)
- [An online index build locks entries, not rows](online-index-builds.md)
- [One kind of obligation for both ends of a foreign key](foreign-keys.md)
- [Temporary tables are ordinary trees with private definitions](temporary-tables.md)
- [Partitions share their parent's slots and its table lock](partitions.md)
- [Big transactions write intents](big-transactions.md)
- [Intents belong to the page](intents-in-pages.md)
- [A prepared transaction has no keeper](prepared-transactions.md)
- [Large statements write from every shard](parallel-writes.md)
- [Loads and index builds stay in the log](parallel-builds.md)
- [A load rests for what it costs others](resting-loads.md)
- [Foreseen locks: built, and left out](foreseen-locks.md)
- [A notification is a row](notifications.md)
- [Several databases, and nothing below the catalog knows](databases.md)
- [GIN indexes of hashed terms](inverted-indexes.md)
- [Collations are sort keys, and policies are filters](collations-and-policies.md)
- [Rows that outgrow a statement's memory](spilling-rows.md)
- [Synchronous operators, and columns at the pages' owners](synchronous-operators.md)
- [Reports: the owners sift, and one thread joins](reports.md)
- [Queries on every shard](parallel-queries.md)
- [Answers from memory](answers-from-memory.md)
- [Rows that change their key](rows-that-change-their-key.md)
- [Transaction ids are only for those who ask](transaction-ids.md)
- [The rarer types cost a transfer nothing](rarer-types.md)
- [Deadlocks through a session's advisory locks](companion-transactions.md)
- [One door for stored code](one-door-for-stored-code.md)

## Operating

- [Backups are rows at many snapshots, plus the log](backups.md)
- [A restore writes pages, not rows](restoring-pages.md)
- [Commits wait in the backup while the archive is out of reach](outages-of-the-link.md)
- [Bulk work goes at the archive's pace](archive-under-bulk-loads.md)
- [What a place knows of a series that it can't read, and of a copied cluster](unreadable-series.md)
- [An import that follows applies whole rows by key](following-imports.md)
- [A cutover or a return succeeds only with proof](proving-a-move.md)
- [The change feed is captured once, and stored as rows](change-feed.md)
- [Writers record the feed's events](recorded-events.md)
- [The feed, the standby and the import at the peak](following-at-the-peak.md)
- [The serial stages of the feed and the standby](serial-stages-of-followers.md)
- [The cluster has one format, and an operator raises it](two-releases.md)
- [Stores encrypt below the journal](encrypted-stores.md)
- [Timing statements that speculate](timing-statements.md)
- [Logging in to the console](console-login.md)
- [Two secrets at once, and files that are read again](rotation.md)
- [OpenSSL verifies chains of certificates](chains-by-openssl.md)
- [Login rules are a setting of the first role](login-rules.md)
- [What an attacker could do](attacks.md)
- [An owner may decline a page](pushdown-budgets.md)
- [Schema changes beside payments](online-ddl.md)

## The code

- [Three big types, and the parts that they became](parts-that-own-their-state.md)
- [Whole definitions, and a stored form that stays](whole-definitions.md)

## Testing

- [The simulator: how it judges, and what it found](simulator.md)
- [Which caveats about access are holes](caveats-about-access.md)
- [The audit trail fails closed](audit-fails-closed.md)
- [One auditor, one client, and planted bugs as switches](one-auditor.md)
- [The last audit of release 0.6](audits/release-0.6.md), and [the earlier ones](audits)
- [Models of ordered ids, lazy turns, lazy replay and the stores' register](models-of-the-fourth-design.md)
- [SQL in the simulator](sql-in-the-simulator.md)
- [Running other people's test suites](applications.md)
- [Finding wrong answers](comparing-with-postgresql.md)
- [Crossing the features of a large write](cross-of-large-statements.md)
- [Staying with one cluster](one-cluster.md)
- [Taking a standby across a gap in the log](crossing-gaps.md)
- [Keeping commits for a backup that is away](the-spool.md)
- [Catching up from the spool](catching-up.md)
- [Swapping two sites' roles](switchover.md)
- [Two things that no copy can know](what-no-copy-can-know.md)
- [Closing a site that another has replaced](closing-a-replaced-site.md)
- [Listing what a failover has lost](listing-lost-commits.md)
- [Undoing one mistake](undoing-one-mistake.md)
- [Three contracts in place of one format](three-contracts.md)
- [Rolling out another build](rollout.md)
- [Doubts that are not settled](doubts.md)
- [No premise after a wait](no-premise-after-a-wait.md)
- [A shortcut says what it does](duties-of-writes.md)
- [Waiting with a commit in hand](waiting-with-a-commit-in-hand.md)
- [One line for each row](one-line-for-each-row.md)
- [Lazy turns](lazy-turns.md)
- [Lazy drawers take their turns in rank](turns-in-rank.md)
- [Doomed waiters leave at once](doomed-waiters.md)
- [Races, compared with PostgreSQL](races-against-postgresql.md)
- [The load generator, and auditing through failures](workload-generator.md)
