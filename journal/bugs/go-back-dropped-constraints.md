# `go-back` dropped constraints and triggers without a word

Area: moving. Kind: loss. Outcome: fixed.

Found by a review. A CHECK, a key or a trigger that a migration had added only on tidepool was gone after a return, and PostgreSQL took the rows that it had kept out.

**Cause.** Of the schema, the return compared only columns, rights and bodies.

**Fix.** `way_back/definitions.rs` compares constraints of tables and domains, unique indexes, NOT NULL, defaults, generated and identity columns, sequences' options and enabled triggers.
It goes by what they say and not by their names, and PostgreSQL prints both sides' expressions. A constraint that only PostgreSQL has passes, since it fails plainly. A trigger does not, since it would act again.
They are compared once more when tidepool is closed.

**Cost.** One more query on each side in the pause, and some milliseconds for each expression that the two print differently.

**Test.** `way_back::constraints_defaults_and_triggers_that_only_one_side_has_are_named`.
