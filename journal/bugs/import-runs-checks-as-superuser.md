# An import ran the source's checks with the importing role's rights

Area: moving. Kind: security. Outcome: fixed.

Found as a sibling of [the tools' search path](tools-trust-search-path.md). Whoever could create a table at the source became a superuser
of the target.

**Cause.** There were three.

- A CHECK, a domain, an index's expression, a partition key and a generated column run as whoever writes the row, as in PostgreSQL, and
  the import writes as a superuser.
- A plain import made the superuser the owner of everything, so REFRESH, REINDEX and `tidepool check` later ran the same code with its rights.
- At the source, planning a query of a table runs the immutable functions in its indexes that have constant arguments, and a cast to a
  key's domain runs its checks. Both ran as the source's superuser.

**Fix.** The import sets `tidepool.confine_code`, under which such expressions run as their owner, restricted as in REINDEX, and may define
nothing (`write/confinement.rs`). A plain import gives each ordinary owner a stand-in (`owners.rs`); a role that is no superuser can't, and
is refused a source with another role's functions unless it says `--trust-owners`. A table with such code is read from the source by a plain
COPY, and keys are cast to their base types. A key with a domain inside a row, an array or a range is refused by `--follow`.

**Cost.** A table whose index or check calls a role's function is copied by one job. Each call of such a function changes the role twice.

**Wrong guess.** `SET ROLE` to the owner would not do, since the function can reset it. To run each function as its own owner would not
either: a role's check can call a superuser's function.

**Test.** `cluster/importing.rs::no_code_of_an_ordinary_role_runs_as_the_importer` and `a_key_with_a_domain_within_it_is_not_followed`.
