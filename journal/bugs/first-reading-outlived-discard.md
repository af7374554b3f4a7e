# A function's dates were read by the last client's settings after DISCARD ALL

Area: statements. Kind: wrong. Outcome: fixed.

Newly found, and never released. A session keeps the first reading of each date and time in PL/pgSQL, as PostgreSQL's plans do. It kept that
through DISCARD ALL and DISCARD PLANS, and when ALTER FUNCTION gave the function another time zone.

**Fix.** DISCARD drops the readings, and a function's settings are part of what they are kept by.
[Other DDL](oddities-are-not-followed.md) still leaves them alone.

**Test.** The end of `scenarios/undisturbed/time-literals.txt`.
