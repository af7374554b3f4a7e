# Event loops rest while CPU is short

**Problem.** A flusher that runs once input is drained batches well only when its thread is
saturated. With 8 nodes at 24,000 commits a second (a load at the engine's interface, without SQL),
a commit took 4.7 socket writes and 182 µs of the nodes' CPU. A quarter of that was waking threads
and being woken, and most of the other kernel time was TCP.

**Tried: a fixed shortest round**, with the loop asleep and deaf to its sockets in between. 24 nodes,
60,000 commits a second offered, one run each on a busy machine. The runs with rests overlapped the
end of loading, so their tails mean nothing and are left out.

| round | µs of node CPU a commit | writes a commit | p50 |
|---|---|---|---|
| none | 231 | 6.3 | 4.2 ms |
| 1 ms | 150 | 4.4 | 9.0 ms |
| 2 ms | 125 | 3.5 | 13.6 ms |

No fixed value will do, since a lone client would pay five rounds for nothing. So a loop lengthens
its round only while the kernel says that it waits for a core (`app/server/src/node/pace.rs`).

**A wrong guess.** I took waiting for a core to mean that resting would help. It doesn't when other
programs cause the shortage: beside compilers, 24 clients saw 7 ms a transfer. So a round is also
limited by the requests in flight. At 50 µs for each, one run under outside load fell behind 6,000
a second and stayed behind, which fits the ceiling that this sets; I did not prove the cause. It is
now 25 µs. The constants have not been tuned on a quiet machine.

**Rejected: Unix sockets on one machine.** Sending and receiving 300 bytes cost 3.5 µs against
5.5 µs over loopback TCP. That is about 6 µs a transfer, for a second transport that no real
deployment would use and that firewall rules can't cut.
