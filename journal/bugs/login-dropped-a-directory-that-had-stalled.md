# A login never asked a directory that had stalled for others

Area: access. Kind: promise. Outcome: fixed.

A tester stalled the first LDAP server for under 3 s while the second was down. All 300 logins failed, 236 without asking the first. No release had this.

**Cause.** Those who queued for a server that had just failed another login struck it from their lists.

**Fix.** They move it to the end, once. If every server is silent, a login may so queue twice for each before it fails.

Test: `directory::a_server_that_has_failed_other_logins_is_still_asked_if_the_next_is_down`.
