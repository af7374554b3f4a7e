# Temporary tables are ordinary trees with private definitions

**Problem.** Reports and migrations use temporary tables, and we refused them. This was reasoned, not
measured.

| Option | For | Against |
|---|---|---|
| Rows in the node's memory | No commit, no network | A second engine, with its own snapshots, savepoints, indexes and spilling |
| Ordinary tables in a hidden schema | Least code | Each CREATE would raise every node's schema version and void every cached plan. A crash would leave them behind |
| Ordinary trees, definitions kept by the connection | Every feature works on them as it is | Writes cost a commit. Others can't see what they depend on |

We chose the third. Cleaning up needs no new mechanism: the trees are on the garbage list from the
start, marked with the incarnation that keeps them.

**Domains went the same way,** by the smallest change that leaves the rest alone. A domain is not a
type, but a tag on the column, parameter or variable that is declared with it. Values keep their base
type, so no operator, index or increment had to learn of them, and a balance of a domain with
`CHECK (VALUE >= 0)` is still incremented without a lock. The price is that a function can't be
overloaded by a domain, which is refused.
