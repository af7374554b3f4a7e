# Commits wait in the backup while the archive is out of reach

**Problem.** The backup read a segment only once the last was stored, and the nodes hold their logs for 30 s
at most. So half a minute without the link ended the series, and the standby had to be built anew, which for 3 TB
takes days over that same link. We found this by reading the runbook as someone would whose link fails once a month.

| Option | What decided |
|---|---|
| Hold the logs for longer | They are in the nodes' memory, and a recovery replays all that is held |
| Archive to a local directory, and copy that across | It survives a restart of the backup too, but needs a disk, a second process, and rules for pruning both. Anyone can still do so with their own copier, if it keeps the order |
| **A backlog in the backup's memory** | No new part. 2 GiB are twelve million transfers |

**The trap.** A restarted backup trusts the witnesses that the last stored segment names. Had the holds simply moved on
with the backlog, a backup that died during an outage would have gone on after a gap that no one could see. So
reading ahead takes new holds under another name.

**A slow link had two more problems.** The S3 client gives any request 30 s, so with 48 files of rows on their way at
once, all could time out for ever. And TCP would give the segments a fiftieth of the link. The time limit now grows
with the file, and the number of files on their way follows how long they take.

**Tried** between two network namespaces, 80 ms apart at 20 Mbit/s, with three nodes and three stores on each side, S3 at
the second, and 3,000 transfers a second, which take 4 Mbit/s:

| Step | Seen |
|---|---|
| The first backup, of 2M accounts | 54 s, with the link full and no warning |
| Following | 0.7 to 1.4 s behind |
| All packets dropped for 60 s | 65 s behind at most, and back to 1 s within 25 s. The same series |
| All packets dropped for good, and `promote` | 0.1 s. It named a moment 0.39 s before the cut. Of 6,644 timed commits it had exactly the 6,430 acknowledged before that |
