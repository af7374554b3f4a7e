# The change feed is captured once, and stored as rows

PostgreSQL's consumers want whole rows, in commit order, for as long as they stay away. Our logs are many, last for seconds, and have only an increment's amount.
[The design](../crates/sql/feed/README.md) has one node turn them into a stream while the old versions are still in the pages.

| Option | Why not |
|---|---|
| Keep the logs for slots, and decode on demand | Decoding needs old rows. Versions would then be kept for hours, and a hot row has 20,000 a second. |
| Log old and resulting rows at commit | An increment's result is not known until all earlier ones are installed. Each payment would wait for that, or write a second record. |
| Let slots read the backup's archive | It has no old rows either, and the feed would need a backup to be running. |
| A private copy of every published table, to which the logs are applied | It doubles the pages and their writes. |
| Elect the capture by a lock, and hold the logs from its memory | Between its death and the next one's start, logs are trimmed. The hold has to follow from the view alone, and begin at "everything". |
| Positions are commit timestamps | Debezium resumes within a transaction by a change's position, and monitoring subtracts positions to get bytes. |
| Find a load's rows by comparing its private tree with the old one | It reads both trees whole for each load. A load into a followed table is a large transaction instead. |

What it costs: each changed row is read once more, and written once more, compressed. Consumers see net changes, since that is what a log has.

## The standby

It applied one numbered commit, a *turn*, at a time. One shard locked and installed all of a turn's rows, so more nodes did not make it faster.

| Option | Why not |
|---|---|
| Split each turn by key, and pin readers to the last whole one | Every reader, the schema version and a promotion would have to learn of the pin. |
| Write the parts as intents under one outcome | Each row is written twice. |
| **Let four turns lock ahead on different shards, and commit in order** | Chosen. Only the keys that an unfinished earlier turn writes are locked late. |

The first guess, twelve turns of 1 MiB, gained nothing: 46,000 a second against 48,000 on a crowded machine. A commit waits for its slowest owner, whatever its size,
and commits still go one by one. Four turns of 4 MiB did 70,000 there.
