# A root with a constraint on directory names admitted no client

Area: access. Kind: stop. Outcome: fixed.

A tester found it in the fix that checks every link of a chain. Release 0.6 admitted those clients.

**Cause.** The constraints of the file's upper authorities went to webpki, which takes any kind but DNS names and addresses for a violation.

**Fix.** It gets only those two kinds. The others are unchecked there, as in 0.6, which is a known issue.

Test: `a_roots_name_constraints_bind_the_clients_of_an_authority_below_it`.
