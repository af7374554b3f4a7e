# A silent directory or name server failed logins that another could answer

Area: access. Kind: promise. Outcome: fixed.

A tester froze the first of two LDAP servers, and 208 of 400 logins got 57P03. With the first name server silent, all did. With both silent, other sessions' long statements stalled for 20 s.

**Cause.** All servers shared 64 places, and each login spent 2 s of its place on the dead one. The lookup of a name counted toward those 2 s, its answer was thrown away, and it kept a thread of the pool that parses long statements.

**Fix.** Each server has places of its own. One that has kept a login waiting in vain is asked last for 30 s, and those who queue for it move on. Names are looked up like the cluster's own: once at a time, on a thread of their own, and remembered.

Test: `directory::a_crowd_gets_in_by_the_second_server_and_the_silent_first_is_then_asked_last`; the lookups have theirs in `names.rs`.
