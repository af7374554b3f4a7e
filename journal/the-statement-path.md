# The path of a statement, from the socket to the engine

**Problem.** The protocol, the session and the transaction took a quarter of the nodes' user time in `orm`, and no function of theirs more than 2.2%.

**What it is bound by.** Under callgrind one node spent about 500,000 instructions on an `orm` transfer, with 28,000 misses of the instruction cache. Six real nodes took
400 µs. That is far under one instruction a cycle, so the cost is the code that each wake-up touches, more than the work.

**A wrong guess.** The first profile blamed copies of futures for 15% of all instructions. That build had no LTO at all. With the release's settings all copying was 7%.

## Shapes beside PostgreSQL

The benchmarks' own statements were flat, so we timed 23 others that applications send: one node, four clients, one second each on a busy machine. User µs, before the changes below:

| | PostgreSQL 18 | tidepool | Cause |
|---|---|---|---|
| A loop of 50 divisions and roundings of money | 37 | 155 | Each went through big integers and a string |
| A SECURITY DEFINER function with SET search_path | 20 | 36 | Every setting was looked up again, by a linear search, twice |
| A transaction with SET LOCAL | 55 | 79 | The same |
| EXECUTE in PL/pgSQL | 49 | 65 | Parsed and planned each time |
| DISCARD ALL | 17 | 31 | Parsed each time |
| An update with two triggers | 138 | 68 | |
| An unprepared read by key | 36 | 22 | |

Each cause was removed: decimals of up to 128 bits need no allocation, also in the binary format that JDBC and pgx use; a setting's change reaches only what depends on it; and
dynamic statements, SET and DISCARD share the cache of statements. A Bind, its Describe and its Execute are one step, and a request is a small future of its own.
These were not timed one by one.

## BOLT, and one unit of code for each crate

`a10f0c9d`, built with a recorded profile of five cases, on 8 nodes at an offered 4,000 a second, five turns of 2 s on a busy machine. Nodes' user µs; `computed` was not in the training.

| | `orm` | `computed` |
|---|---|---|
| As `scripts/package` builds it | 328; 346; 390; 378; 397 | 329; 350; 363; 389; 395 |
| `codegen-units = 1` | 315; 342; 347; 368; 385 | 305; 356; 316; 367; 395 |
| BOLT 22 | 309; 314; 336; 330; 372 | 298; 352; 314; 347; 330 |
| Both | 317; 340; 344; 327; 333 | 264; 320; 300; 355; 352 |

So BOLT saves about a tenth of user time, which is 4% with the kernel's. It needs `-Wl,--emit-relocs`, a second training of an instrumented program, and then
`-reorder-blocks=ext-tsp -reorder-functions=cdsort -split-functions -split-all-cold -split-eh`: three minutes more. It was not in the package [until later](profile-guided-builds.md#bolt). It warned of `ring`'s assembly, and
we have not checked TLS or the catching of panics in such a program.
