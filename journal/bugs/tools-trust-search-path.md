# The tools ran a role's function in place of the system's

Area: moving. Kind: security. Outcome: fixed.

Shown by `moving/tools_trust_search_path.py`.

**Cause.** The import's connections, and the sessions that a node runs for `check`, the console and the standby, kept the default search path.

**Fix.** Both kinds start with an empty one. The import names the operators of keys that an extension compares.

**Test.** In `cluster/importing.rs`: `a_roles_function_does_not_stand_in_for_the_sources`, `a_roles_function_does_not_stand_in_for_the_check`.
