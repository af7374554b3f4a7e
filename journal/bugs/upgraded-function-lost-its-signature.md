# An upgraded function was not found by the text that made it

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of the fixes (`answers/upgraded_function_is_not_found_by_its_own_signature.py`). CREATE OR REPLACE got 0A000, and DROP IF EXISTS left it.

**Cause.** Earlier releases stored `view.column%TYPE` without its domain, and signatures now go by domains.

**Fix.** That spelling also matches an earlier release's base type, in parameters and results. Replacing the function gives it the domain.

**Test.** `its_functions_are_found_by_the_text_that_made_them`.

**Cost.** None.
