# A dropped role's console login worked while no node answered

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/console_login_outlives_its_role.py`. One paused node was enough.

**Cause.** If the role could not be checked within a second, the request was let through, so that the graphs would work in an outage.

**Fix.** It gets 503, after time enough to ask past a silent node. Remembering ended logins would not do: a process that was never asked knows of none.

**Cost.** While no node answers, only the link from `tidepool console` works.

**Test.** `the_console_admits_no_role_that_it_cannot_check` in `cluster/logins.rs`.
