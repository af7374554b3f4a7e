# `$user` in the search path kept the name that the role once had

Area: names. Kind: wrong. Outcome: fixed.

Newly found. After ALTER ROLE ... RENAME, the role's open sessions went on using the schema of the old name, which another role may take.

**Cause.** The name was put into the path when the setting was read.

**Fix.** The resolver looks it up each time.

**Test.** `cluster/privileges.rs::the_path_follows_a_role_that_is_renamed`.
