# A PL/pgSQL variable that starts as 'now' kept the time of the session's first call

Area: statements. Kind: wrong. Outcome: fixed.

Newly found, and never released. `DECLARE t timestamptz := 'now'` gave the same time at each call, and so did `RETURN NEXT 'now'` and a
cursor's argument. A date in those places kept the first call's time zone.

**Cause.** Literals had just been made to keep their first reading, as they do in PostgreSQL. But there a bare literal is text, which is cast each time,
everywhere but in an assignment.

**Fix.** Such a fragment keeps no reading.

**Test.** `moments()` in `scenarios/undisturbed/time-literals.txt`.
