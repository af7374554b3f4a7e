# A literal before BETWEEN or IN was read as one type for all its comparisons

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/literal_takes_its_first_type.py`. A simple query's literals become parameters, so that like queries share a plan, and a
parameter has one type. The binder now notes when a parameter is used again with the type of its first use. Such a query, or CALL, is parsed
as it was written.

Test: `alone/shortcuts.txt`.
