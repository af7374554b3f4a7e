# Pacing logins by what they take now

**The problem.** [The first throttle](overload.md#logins) let a busy node take one login in 35 ms for each thread, whatever a login cost. It ended only when its backlog was empty, and five waiting clients
kept one up. And it knew no difference between logins, so the places that are kept for superusers did an operator no good in a storm.

**The choice.** Two changes that don't depend on each other.

- **Pace.** The door and the threads time their steps of each login. When a login is first in line, its turn is that cost divided by the share of time that regular clients leave, which is at least a twentieth.
  Nothing is decided ahead, so nothing can latch. A login that has waited for 4 to 8 s, at random, goes on regardless.
- **Order.** A storm is many logins with one startup packet. One with at most three of its kind under way skips the door's line, and has a queue of its own on its thread.
  At most 32 do so at once, but for those that claim a superuser's name. The claim gains no more than that place.

| One thread, on a busy machine; single runs | Before | After | Due to |
|---|---|---|---|
| Logins a second, 3 to 7 s after a load has ended | 28 | 599 | Pace |
| A superuser's login, beside 97 busy connections and 2,000 that keep trying | 12 to 19 s, or a timeout | 29 to 55 ms | Order |

The benchmark `operator-in-a-storm` has TLS, and a thread that is saturated. The operator's slowest psql took 8.0 s before, and 0.1 to 0.5 s in four runs after.

**A wrong guess** was that the pace is the only limit. A saturated thread gives logins less than the door lets through once their 8 s are up, so a queue grows there. Each step of a login went to its end,
and all finished late together. A login that has begun now goes first. At about the same load, 127 logins a second finished within the storm's 15 s, against 75. Those are single, noisy runs of a build with assertions;
the last release's optimized build finished 186, and the two were not compared like for like.

| Not chosen | Why |
|---|---|
| Ending the old throttle when the node is calm | It mends the first row, but holds a node that is a tenth busy to 28 a second |
| Only a better order at the door | The wait was longer than the door's 8 s. A busy thread gives logins one step in a round, so the longer queue is there |
| Last in, first out | Clients that retry keep the queue full, so a newcomer is often buried |
| Pacing TLS too, as before | The user's name comes after the handshake, so the superuser would wait with the rest. One thread makes all handshakes, which bounds them. Their time counts toward the pace |

**What it costs.** A busy node takes a storm faster than before, so where the storm's clients share its machine, their own CPU comes in a shorter time.
A login that comes just behind a burst still waits for the burst's handshakes.
