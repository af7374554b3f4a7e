# A storm of logins cut off the superuser's

Area: stalls. Kind: promise. Outcome: left.

Found by the review of `69d893fa` (`stalls/login_storm_cuts_off_the_superuser.py`). With 2,000 clients retrying, 17 of 18 logins were closed with no
message.

**Cause.** Logins that the node held back for up to 8 s shared 1,024 places with silent sockets, and the oldest made way.

**Half a fix.** Sockets that have asked for TLS or a login have 8,192 places more, as far as descriptors allow.

**Test.** `an_applicant_makes_way_only_when_applicants_have_no_room_either`.

**Cost.** Strangers can hold that many more sockets until the login's timeout.

**What is left.** No login is dropped any more. But in two of three runs of a debug build on busy cores, one or two of the six took over 12 s, where 8 s are promised.
Probably they queue at the thread behind all others, after the delay at the door. A storm beyond the new room still displaces the oldest.
