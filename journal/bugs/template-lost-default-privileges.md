# A database made from a template lost its default privileges

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/template_loses_default_privileges.py`. New functions in the copy were open to everyone.

**Cause.** Default privileges are kept with their roles, which are not part of a database.

**Fix.** CREATE DATABASE gives each role a copy of those for the template, with the new ids of their schemas.

**Test.** `cluster/privileges.rs::a_copy_of_a_template_has_its_views_triggers_and_its_default_privileges`.
