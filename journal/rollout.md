# Rolling out another build

**The problem.** With [all members of one build](three-contracts.md), nodes can't be replaced in turn. Stopping them all by hand costs seconds, and leaves commits in doubt.

## Who starts the new program

| Option | |
|---|---|
| New nodes stand by beside the old, and take their ports | The shortest pause, and idle connections could still be answered. But it needs memory for both, a second set of ports, and a unit whose main process changes. Weighed on paper. |
| The process exits, and whoever started it starts it again | systemd waits a second, a local cluster has no supervisor, and clients are refused meanwhile. |
| **The process runs the new program in its own place** | Its id, command line and unit stay. The SQL socket passes as standard input, so clients wait in its queue. The kernel first frees the old cache, which lengthens the pause for a large one. |

No message names a file, or the cluster's secret would let its holder run any program. A process looks in two places of its own, and asks each candidate for its build.

## The steps

1. The command asks every process whether it has the program, and restarts the stores in turn.
2. Nodes write their pages within half a second, until the logs stop shrinking.
3. One command of the control plane names the successor. From here on the command is not needed.
4. Each node closes its door, drains, and says that it is quiet. The leader then dismisses all at once. If each left when it was ready, the others' last commits would wait for its recovery.
5. The leader waits up to 200 ms for as many applicants as it dismissed, since each later one would start the recovery again.

A cluster without members asks for no build. Otherwise a successor that can't start would turn every earlier node into itself, for ever.

**Wrong guess.** That idle connections could be closed at once, to save the 250 ms for which a drain lets them linger. Every client of the load then counted its next transfer as unknown: a driver that may yet tidy up after
its last commit must be told 08007, and only a refusal that answers a request can say 57P03. So the linger stays, and a connection that is silent for longer still gets 08007.

## What was tried

`scripts/try-upgrade` went back and forth under load between two real builds with other messages between nodes. Someone who had not written it then made about 35 rollouts under a recorded load: at a standby and at paired sites,
with a backup and a slot, with one node or one store, with paused and killed processes, two builds at once, and successors that fail. None lost a commit, and none left one in doubt without a fault.
They found that a paired site took the rollout for a full stop, and stayed closed while its backup was away. A node now passes its clearance on.

## The pause

The release build of `d277e0fb` went there and back on a quiet 32-core machine, in two runs. The other build was a copy whose digest `sed` had replaced. The caches held little: 100,000 accounts, and the run's own transfers.

```sh
tidepool up --nodes 24 --threads 1 --port 6433 && tidepool workload load --accounts 100000
tidepool workload run --endpoints 127.0.0.1:6433-6456 --clients 480 --rate 50000 --warmup-seconds 2 --seconds 26 &
for program in ./other tidepool; do sleep 6; $program rollout --dir "$TIDEPOOL_DIR"; done
```

| Longest wait there | And back | Unknown or failed | Audit | The cores' wait for the host |
|---|---|---|---|---|
| 392 ms | 418 ms | 0 | Passed | 0.2 s |
| 428 ms | 476 ms | 0 | Passed | 1.0 s |

The goal was under a second. Each rollout took 3 to 4 s, and was followed within three seconds by another wait of 128 to 164 ms, which was not traced.

**Between two real builds.** 24 nodes went from `e00529ee` to `0544d2f4` and back, at 1,000 transfers a second. Their messages between nodes differ. All 27 processes and the load shared four cores of a busy machine.
No commit was unknown or failed, and the audit passed. The longest wait was 2.0 s, in this one run, so the goal has been met only with the copy above, and on 32 cores.

## What is left

- Of two commands that roll out the same build at once, one may fail with a closed link.
- The caches start empty. Passing on the list of hot pages would shorten the time until the rate is back.
- A backup's process and a standby's go on as the old build until they are restarted.
