# A command waited for ever if the first lookup of a name never ended

Area: stalls. Kind: stop. Outcome: fixed.

Read in the code by the review of `69d893fa` (K54). It has no script.

**Cause.** [The first lookup](slow-lookup.md) was given all the time that it took.

**Fix.** It gets 35 s, which is more than the system's resolver takes over three silent name servers. A later answer is still kept for the next try.

**Test.** `a_first_lookup_that_never_ends_is_an_error`.

**Cost.** None.
