# Measures that noise can't spoil

**Problem.** The same build's rate varies by a tenth between runs on a quiet virtual machine, and by more on a shared one. Most changes gain less than that.
And a mean over 10 s hid collapses of hot rows that begin later. All figures here are from four cores of a busy machine.

**Instructions.** The virtual machines have no counters, so `--instructions` uses callgrind. `orm` on four nodes of `d6ca74a0` takes 733,000, and the whole run 30 s.
Under valgrind 3.19 the node crashed, because rustix asks the kernel for the auxiliary vector with a call that valgrind passes on, and then uses a vDSO that valgrind has unmapped.

| Option | |
|---|---|
| Patch the call out of a copy of the program | It worked, with 719,000 for `orm` without fees, but was done by hand for each build |
| rustix's feature `use-libc-auxv` | Not tried. It is one line, but would not help the releases that we compare with |
| **A seccomp filter that refuses the call** | Any build runs as it is |

Counting starts only after the load, which would otherwise be fifty times slower too. A restart after the load would have counted cold caches.

**Turns.** A switch is turned while the clients run, and each turn is compared with an unchanged one of the same round. The order is random, so that no switch always follows another or meets a periodic checkpoint.
On one hot row, five rounds of one second gave these medians and quartiles of the rate:

| Change | |
|---|---|
| No chains and no escrow | ×0.08 (0.07 to 0.09) |
| No waivers | ×0.91 (0.81 to 0.99) |
| None, as the control | ×0.99 (0.95 to 1.04) |

So five rounds show a large effect, and a tenth needs more of them.

**A lost race is a retry.** With a version column, pgbench counted a transaction whose UPDATE matched nothing as done. Now the loser raises 40001 and starts again, so its wait includes all its tries,
and the audit can require one version for each entry. That takes a `RETURNING 1` which an ORM would not send.

**Only the measured time is delayed.** With a round trip of 70 ms, 3,000 clients need minutes to log in and to leave a queue. So the delay begins up to a second after the clients do, within their warm-up.

**TPC-C** could not be finished in its time. go-tpc took 27 s to load one warehouse, and 5 s to check it. Now the server generates the rows, and four warehouses take 16 s.
My first version called SQL functions for the random values, and took 50 s. The audit is four queries, which take about a second. Each of its five checks was seen to fail on rows that had been spoiled for it.
