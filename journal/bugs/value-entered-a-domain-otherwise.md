# A literal argument ignored its domain's interval, and a cast to a domain overrode COLLATE

Area: statements. Kind: wrong. Outcome: fixed.

Found by comparing with PostgreSQL the casts that [views now get](restored-view-called-another-overload.md). For a parameter of a domain over `interval day`, `'3'` was zero and not three days.
And `(s COLLATE "de-x-icu")::d` took the domain's collation.

**Cause.** The literal was read as a plain interval, and then cut. A cast to a domain always gave that domain's collation.

**Fix.** The literal is read as the domain's base. So is a parameter whose type comes from the domain, and a new function's default: an independent test of this fix found those two (`interval_domain_still_gives_zero.py`).
A COLLATE right under a cast stays in force, so [an upgrade rebuilds such indexes](upgraded-index-over-a-collated-cast.md).

**Cost.** None. A definition that is already stored has its literal as `'3'::interval`, and keeps the zero. So does an old function's default.

**Test.** The scenario `entering-a-domain.txt`.
