# A template's copy dropped `security_barrier` from its views

Area: privileges. Kind: security. Outcome: fixed.

`access/template_copy_drops_security_barrier.py`, from the review of `69d893fa`: in the copy, a reader's own condition saw the rows that the view hides.

**Cause.** The copy goes through `Serialize`, which skipped the option. Three other such fields were put back by hand, and this one was not.

**Fix.** [Serialization is whole](../whole-definitions.md), and nothing is put back.

**Test.** `a_copy_of_a_template_keeps_what_is_stored_beside_its_definitions` in the cluster tests' `whole_definitions.rs`, which failed before the fix.

**Cost.** None. Nothing records which database was a copy's template, so `tidepool check` can't find views that have lost the option.
