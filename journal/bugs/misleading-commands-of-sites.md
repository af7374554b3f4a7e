# Three commands of sites went by stale or borrowed facts

Area: backups. Kind: promise. Outcome: fixed.

Found by a tester. `step-down` at a former primary said that no site takes writes. A site whose stores' old machines were reused passed for a copy. `promote` at a delayed standby applied the mistake, by the service's variable.

**Cause.** The mark of a finished handover outlived its term. The stores' addresses were stored once. `promote` shares its variable with `standby`.

**Fix.** `step-down` refuses once the site has applied anything since, and a second run claims nothing about the other site. A running command renews the addresses, and those of removed stores don't count. A standby stores that it has a delay, and `promote` there wants `--from` spelled out, or unset.

**Test.** `failovers::a_former_primary_does_not_say_...` and `the_services_variable_...`; `a_site_is_no_copy_...` for the stores.

**Cost.** None.
