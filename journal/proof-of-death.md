# A crash is proved, and not waited out

**Problem.** When a node's process was killed, the clients of all other nodes waited 1.3 s, nearly all of it for a lease that no one held any more.

**Result.** Six nodes of one thread, 1,000 transfers a second on the four that stay, on a busy machine. The longest wait, from the scheduled start:

| Killed | Without a watcher (`0f2cabe1`, release build) | With (debug build) |
|---|---|---|
| An ordinary node, twice | 1,345 and 1,334 ms | 29 and 45 ms |
| The coordinator | 1,284 ms | 59 ms |

This is at a low load with small caches. At peak, the replay comes on top.

**What counts as proof.** The options were weighed by reasoning, and only the last was built.

| Option | What decided |
|---|---|
| Peers see its sockets close | A firewall can close them too, while the node goes on answering reads |
| The restarted node surrenders its former self | A second process of that name may be a mistake, and the first still alive. And the restart takes a second under systemd |
| A child reads a pipe to its end, or waits on a `pidfd` | Right, but both come only after the kernel has freed the node's memory: 49 ms for 3.8 GB, so most of a second for a real cache |
| A robust futex, or the parent's death signal | They come early, but speak of one thread |
| **A child that sees its parent change, or every thread of it marked as exiting in `/proc`** | Such a thread never returns from the kernel. The pipe's end only wakes the child early; it looks 40 times a second anyway |

**Traps.**

- The node may die before the child has asked who its parent is. So the node sends its pid.
- `/proc` may belong to another pid namespace, where that pid is a stranger. The child takes the number from its own `stat` file.
- Listing threads while they end can pass over one, so the list is held against the count.
- systemd signals the whole unit when the node ends. The watcher ignores SIGTERM, and ends by itself within a lease.

A killed container or a lost machine takes the watcher along. That needs [a shorter lease](leases-from-the-stores.md).
