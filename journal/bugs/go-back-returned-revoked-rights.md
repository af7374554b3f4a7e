# `go-back` brought back revoked rights and old passwords

Area: moving. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: W9, a caveat of the manual. It has no script.

**Cause.** Roles and privileges are not sent to PostgreSQL, and nothing compared them. Nor did an import name the addresses to which `pg_hba.conf` limits clients.

**Fix.** Before it closes anything, `go-back` names the attributes, memberships, passwords, expiries and privileges that only PostgreSQL has, and needs `--accept-old-rights`.
Policies, default privileges and those on types are not compared, and with `--accept-loss` it can only warn. An import that carries roles names the limiting rules.

**Test.** `revoked_rights_and_old_passwords_return_only_with_consent`, in `cluster/way_back.rs`, and `the_addresses_to_which_the_source_limits_its_clients_are_named`, in `cluster/import_chores.rs`.

**Cost.** A password that was set on each side by itself has two salts, and is named too.
