# A login to the console outlived its role

Area: privileges. Kind: promise. Outcome: fixed.

Shown by `privileges/console_login_outlives_role.py`.

**Cause.** The token held only its expiry.

**Fix.** It also holds the role and a mark of its password, and each request asks a node whether that would still be let
in. If no node answers, the graphs stay open and the statements do not. Tokens of older builds are no longer valid.

**Test.** `cluster/privileges.rs::a_login_to_the_console_ends_with_its_role`.

Each request of the console costs one more question to a node.
