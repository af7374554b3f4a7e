# One benchmark runner

**Problem.** Five launchers and two scripts for pgbench each started a server, drove it and counted in a way of their own. Only two reported CPU, none took turns
with PostgreSQL, and the ledger's clients used TLS only with the server that offered it. Figures were copied into the docs by hand.

**Chosen.** `benchmarks/run`, with cases as tables of `cases.toml`, and a driver for each program that makes load.

| Question | Answer, and what lost |
|---|---|
| Which is payday's definition? | The files of `benchmarks/payday`. `tidepool workload` takes its schema and statements from them, and is the one loader and auditor. Dropping either client lost: pgbench is what others trust and speaks TLS, but ends at the first lost connection. The random draws are still written in both. |
| When does measuring start? | Once every pgbench has printed its progress. Its own rate includes warming up, so the rate is counted from its log, between the two samples of CPU. |
| How are system calls counted? | With `perf`, in a second after the measured ones, since the tracepoint slows every call. |
| How is a round trip added? | Through a TUN device in a namespace. Our kernels have no netem, and a proxy for each link would need every address changed. Asked for 200 and 2,000 µs, an idle round trip gained 359 and 2,136 on a busy machine. Subtracting that surplus could flatter a run under load, so it stays. It has run only with a few clients. |

**A mistake.** At first statistics were gathered on empty tables, as the first step began. PostgreSQL then spent 1,254 µs of user time on `browse`, with 2,000 accounts.
Now some work comes first, as it had in the ledger's script.
