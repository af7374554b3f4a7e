# Whole definitions, and a stored form that stays

**Problem.** Definitions had one encoding for three jobs: the catalog's rows, workers' briefs, and a template's copy. Postcard can't add a field in the middle
of a stored value, so nine later fields were `#[serde(skip)]`, and the catalog kept four of them in an annex. Five of the nine became
[wrong answers](bugs/skipped-fields-were-lost-in-messages-and-copies.md) or [a leak](bugs/template-copy-dropped-security-barrier.md).

| Option | Verdict |
|---|---|
| Send the annex too | Each sender must remember it, for every definition at any depth of a plan. That is how the template's copy went wrong. |
| Structs of its own for the stored form | The first plan. But three of the fields lie within `Type`, and so within nearly every definition. It would take a twin of each of those, and of `Type` with its 70 variants. Not built. |
| A serializer that wraps postcard, and drops marked fields | It would forward every method of serde's traits, in both directions. Not built. |
| One derive, with marked fields left out inside `Stored` | Chosen. About 60 lines. |

`Stored` tells the fields by a thread-local flag, which is set only during one call that never waits.

The default is now the safe one for messages, and the risk has moved to whoever stores a definition and forgets `Stored`. The catalog is not the only one
that does, as was first assumed: the feed keeps tables in its notes, and columns in its stream. The recordings of the last release show such a change.
