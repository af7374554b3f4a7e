# Backups are rows at many snapshots, plus the log

**Problem.** A consistent backup under load, restorable to a chosen moment, from a cluster whose logs
are one for each node, live for seconds, and vanish with their nodes. The options were reasoned from
the code; only the last was built.

| Option | What decided |
|---|---|
| Copy the stores' pages | Splits are not logged, so a fuzzy copy must follow right links in order. It also ties a backup to the page format and the number of stores |
| One SQL snapshot, as `pg_dump` takes | Any eviction ends every snapshot, so a backup of hours would rarely finish. It also keeps an old version of every row that changes meanwhile, and blocks DDL |
| **Each MiB at its own snapshot, with the log to even them out** | The log is needed anyway, to restore to a moment. Nothing is held for long |

**Where the log comes from.** My first plan was to tail the stores with no help from the nodes. But a
dead node's log is deleted seconds after its recovery, so every death would have been a race. Instead a
backup lowers what one node reports as saved. That number already holds back trimming and retiring
for the whole cluster, so the hook is some sixty lines, and adds nothing to the path of a commit.

**Noticing a gap.** I first meant to follow each log's indexes. That misses a node that was born and
retired between two looks, and a sealed log's reader is not told where it starts. An unbroken hold on
any one member rules out all gaps at once, so the backup only checks that such a witness remains.

**A wrong guess.** I planned to give trees new ids on restore, since a new cluster would make the old
ones again. Then I found that the hidden row ids of tables without a primary key start with such an
id too, inside keys and index entries. So nothing is renamed; the new cluster skips the old one's
incarnations, from which all these ids are made.

**A hole, found by asking which trees no list names.** A sequence that is created and used in a
transaction still open when the backup begins has a committed counter in a tree that nothing names. A
restore would have handed out its values again. The commit that publishes a sequence now writes its
counter once more.

**To the moment.** A restore could at first stop only at the end of a segment, so undoing a mistake
lost up to a second of transfers before it. Putting the time in each commit record would add to every
transfer, and the nodes' clocks differ. So the backup itself asks for a snapshot every 20 ms.

**Not solved in the first round.** A restore commits increments, which can't safely be repeated, so it fails if a node
dies under it. Rows are read by one stream.

**Do the tests bite?** Two bugs were planted in turn: not reading former members' logs, and replaying
writes that a piece had already seen. The cluster tests caught both. S3 was tried by hand against
moto: 500,000 accounts and as many transfers came back with equal sums. It was tried again against
`s3s-fs` 0.14, a server that checks signatures: under load, with the server paused for 3 s and a node
killed, then restored to just before a DROP TABLE. All 13,656 transfers were there, and the audit passed.

**What it costs** is bounded by design: one piece is read at a time, and the backup rests so that this
is at most a tenth of the members' time. On three nodes no cost could be seen over a whole backup
([figures](first-figures.md#operating-under-load)).

**What failed was its speed.** With 24 nodes and 30M accounts at full load it had not finished after
107 s. A piece took some ten round trips of 1,024 rows, each as slow as the load made it. It now asks
for 8,192, and finished in 96 s.

**A wrong guess.** That run cost the transfers 23%. We had counted one busy node as a twenty-fourth of
the cluster, so the backup never rested. But most transactions soon wait for the slowest node. It now
rests as if there were at most four members, and cost 9%.

One stream will not do for terabytes; the ranges of a
tree would have to be read side by side, which the format allows.

## Second round: many streams, exactly-once writes, and a standby

**Reading in parallel** needs ranges, and nothing knows how a tree's keys are spread. Asking the cache for its
routes gives only those that a node happens to have, and reading inner pages from the stores would tie a backup to
the page format. Halving a range between its next key and its *last* needs one reverse scan, and adapts
to any spread, because every halving starts from keys that exist.

**A fixed share was wrong both ways**: a tenth of an idle cluster wastes the night, and more slows payday. The
share is now a floor, and the pace doubles while every node is under 70% busy.

**Surviving a node's death.** My first idea was to turn increments into puts, which can be repeated. But a
paused node can commit an old put after a newer one, so even puts are not safe to give up on. A numbered row
in each commit makes any write exactly-once. The same row lets a restore resume, and orders a standby
against its promotion, so three features needed one mechanism.

**A standby** could apply segments in parallel and pin its readers to the last whole one. That scales further, but
needs snapshots in the past as a feature of the engine. One transaction after another needs nothing new, and
merging a second's increments to a hot row takes away most of the work. It is the limit to lift first.

**A daily restart of the backup** had been the way to take a new base. It left a gap in the log each day, which no
standby could cross. So a series now holds many bases, and a restarted backup takes over its own holds.

**Measured**, once each, on a badly crowded machine: 6M accounts (490 MB) on three nodes of two threads. A backup took 3.6 s
and 262 MB, against 12.1 s and 490 MB before. A restore took 8.6 s, against 9.2 s: **no faster**. Reading and checking the archive is
0.6 s of that, and loading the same rows with COPY takes as long, so the limit is the nodes' path for bulk writes. A
fifth of their time there is `memmove`.

**A standby must not tidy up.** A big transaction's intents arrive long before its commit, and the lock that says that it is
still at work does not arrive at all. The garbage collector would have taken it for failed, and readers would have seen a part of it.
