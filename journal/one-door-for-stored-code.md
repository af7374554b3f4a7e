# One door for stored code

**The problem.** `tidepool.confine_code` was enforced in three places, each by its own rule, and [code that took a fourth way](bugs/stored-code-escapes-confinement.md) ran as the superuser.
Views, defaults, domains' checks and parameters' defaults are the hard part: they dissolve into the statement's plan.

| Option | Verdict |
|---|---|
| Only forbid `set_config` to change the setting | A view could still call `setval`, or any superuser's function, with the superuser's rights |
| Run a view's or a default's whole expression in a scope | It needs a fence that every rewrite and operator respects, and rows are pulled through it one at a time |
| A new operation that wraps a call | Each test for "calls a function" in the planner would miss it |
| Mark each call with its author, inside the call | Chosen. Only what needs the host can have rights, and the mark goes wherever the planner moves it, to workers too |

**The choice.** `Session::confined_role` alone decides. The binder can't read stored text without naming its owner (`behind_barrier`), and marks functions, built-ins, sequences and system views (`bind/authors.rs`).
Every routine passes `in_scope_of` unless that decision is "as things stand". The setting is part of a plan's scope, and under it nothing is inlined. With it off, plans are as before.

A table's checks, keys and index expressions are not marked, and are confined as a whole when they run. A mark would keep `ON CONFLICT (f(x))` from matching its index.

**A wrong guess.** We meant to keep the old rule, "as its owner". But anyone may turn the setting on, so that rule let an ordinary role run a superuser's checks as the superuser.
With views it would have been a way to read everything. So code takes its owner's role only if the caller has that role's rights.
