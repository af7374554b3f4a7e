# A constant ignored the styles, and a template the types of its literals

Area: statements. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`answers/quote_literal_ignores_the_styles.py`, `answers/template_is_trusted_for_other_literals.py`). `quote_literal` of a date ignored DateStyle, and a query's answer changed once another had run.

**Cause.** The function was folded as immutable. A template had one verdict for all its variants.

**Fix.** The quoting functions are as volatile as their argument's cast to text. Each variant says for itself whether it suits literals.

**Test.** The scenario `literals-and-settings.txt`.

**Cost.** As in PostgreSQL, no new index can use `quote_literal` of a date.
