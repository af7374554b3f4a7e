# Under overload, reports starved logins and commits

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/reports_under_overload_starve_logins_and_commits.py`). Beside 300 long queries a login took 30 to 70 s, and
a COMMIT 22 to 33 s.

**Cause.** All background work stood in one queue.

**Fix.** Logins, requests that are still short or have been interrupted, and long requests each have a queue, and those take turns. The script then
measured 0.3 s and 0.2 s.

**Test.** `reports_hold_up_no_login_or_commit_or_timeout_and_still_have_their_turns`.

**Cost.** Each review looks at the interrupts of the long requests that wait.
