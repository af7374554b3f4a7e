# A view broke when its function was replaced by one that is not VARIADIC

Area: names. Kind: wrong. Outcome: refused.

Newly found. The view then failed with 42883.

**Cause.** A definition keeps a call as it was written, and not with the array that it came to.

**Fix.** To add or remove VARIADIC is refused with 0A000 while a definition calls the function. PostgreSQL allows it.

**Test.** `cluster/meanings.rs::a_function_stays_variadic_while_a_definition_calls_it`.
