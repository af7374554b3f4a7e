# A call ignored its arguments' domains

Area: statements. Kind: wrong. Outcome: fixed.

An independent test found it (`answers/call_ignores_the_domain_of_its_argument.py`, `answers/polymorphic_function_forgets_the_domain.py`). The built-in `round` ran for the bank's `round(eur)`, and an `anyelement` of cents gave 33.3333.

**Cause.** Overloads were chosen, and polymorphic types settled, by base types.

**Fix.** A signature can declare a domain, which matches only itself exactly. Variables, parameters, fields, VALUES and window functions now pass their domains on. A polymorphic type takes on the domain that all its arguments have, so a PL/pgSQL variable's check may now call a function.

**Test.** The scenario `domains-in-calls.txt`.

**Cost.** An earlier release's index that may call such a function is built again. An array or an aggregate's state still has the base type.
