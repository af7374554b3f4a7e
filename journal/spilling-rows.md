# Rows that outgrow a statement's memory

**The problem.** Sorts, groups and hash joins could spill. `count(DISTINCT)`, windows, EXCEPT, `NOT IN`
and CTEs failed with 53200 at a million or two rows, which is where month-end reports begin.

**The decision.** Three small structures, and no operator has a way of its own to the disk.

| Structure | What it is | Who uses it |
|---|---|---|
| `Sorter` | Sorted runs on tapes, merged once | ORDER BY; DISTINCT and ordered aggregates; `IN` |
| `Split` | Sixteen tapes, dealt by hash, split again if need be | GROUP BY; INTERSECT and EXCEPT |
| `Shelf` | Rows by number, in small blocks, of which eight are kept | Windows; CTEs; `IN` |

- A window's code asks for rows by number, as it did in memory. So every frame and function spills,
  and none has a second, streaming form that could disagree with the first.
- A large `IN` set is sorted onto a shelf, with each block's first row in memory. A probe reads one
  block. PostgreSQL scans the whole list for each row once it can't hash it, which is quadratic.
- A scan by `key IN (SELECT ...)` takes the sorted values 4,096 at a time.
- A read first asks the kernel for cached bytes only (`RWF_NOWAIT`). Only a miss goes to another
  thread. Without that, a probe would cost two thread switches.

**Rejected.** A null-aware anti join for `NOT IN` would read the disk only in order. But it serves only
a plain WHERE clause, so the general way would still be needed.

**What it costs.** If the kernel's cache can't hold the set either, probes in random order each wait for
the disk. A frame whose start moves is still summed afresh for each row.
