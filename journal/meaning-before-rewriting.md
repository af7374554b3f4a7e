# Settling a query's meaning before rewriting it

Six wrong answers had one cause. The binder simplified as it went, and later checks saw the simpler form: an inlined body for a call, one slot for two columns, a base type for a domain.

**Inlining.** To move it into the planner would need a binder there. So the body is still bound at the call, but is put in its place only in `Binder::finish`. A call that this pass misses stays a call, which is right.
The wrong guess was that nothing else looked at the call meanwhile. IN and BETWEEN shared it as a costly operand, which hid it from indexes, so the pass undoes that too.

**Grouping sets.** Comparing syntax trees fails for `t.a` and `a`. Binding the keys first fails for keys within keys, since the binder works from the leaves up. A mark around each written expression does neither.
It is a cast from a type to itself, so one that is left behind is harmless. PostgreSQL takes an implicit cast for the written one, so a second match without marks takes what would otherwise be an error.

**Domains.** A domain in `Type` would reach every value, but every match on a type would have to see through it, and types are stored. They are kept beside the types instead: in columns, row types, variables and by syntax node.
The price is that a place which forgets one silently chooses another overload. A test of the first version found six such places. A parameter of the protocol still can't declare a domain.
