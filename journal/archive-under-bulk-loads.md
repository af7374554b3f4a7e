# Bulk work goes at the archive's pace

**Problem.** A backup holds the logs until it has copied them, and gave way when any log was nearly
full. `CREATE TABLE AS` fills a log of 64 MiB in about a second, so every load, index build or big
temporary table ended the series. Nothing could be restored until a new backup was complete.

| Option | What decided |
|---|---|
| Never drop a hold | A backup that hangs would then stop the bank |
| Leave private trees out of the log's archive, and read them when they are published | The moments between the publishing commit and the end of that reading can't be restored, and a standby would stall for as long |
| Let the backup read trimmed logs from the stores | They would have to keep logs without bound |
| **Two shares of the log** | Below |

A record over 32 KiB is *bulk*. Bulk records may take 32 MiB of a log, and then wait; they never
count toward dropping a hold. Ordinary commits have their own 64 MiB, and pass the waiting load. The
node needs no word from SQL about what is a load, so every way of writing a lot is covered. It also
helps with no backup running: a load used to fill the log and make transfers wait for checkpoints.

Records just under the threshold could still fill the ordinary share. So a hold that has moved in the
last two seconds is kept even then, and after a big segment the backup fetches the next at once.

**Temporary tables** need no privilege, so they also got a limit for each connection
(`tidepool.temporary_table_limit`). Counting written bytes was my first thought, but a pooled
connection that updates a small table all day would hit it. The count only says when to measure.
