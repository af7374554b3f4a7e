# A database made from a template lost the triggers of its views

Area: names. Kind: loss. Outcome: fixed.

Shown by `names/template_loses_triggers_of_views.py`. A soft delete really deleted.

**Cause.** Definitions are renumbered by way of serde, which skips those triggers.

**Fix.** They are renumbered beside their views.

**Test.** `cluster/privileges.rs::a_copy_of_a_template_has_its_views_triggers_and_its_default_privileges`.
