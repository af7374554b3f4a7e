# A setting that is on or off took no prefix of those words

Area: statements. Kind: promise. Outcome: fixed.

Newly found, beside PostgreSQL. `SET enable_seqscan = 'of'` got 22023, and so did a function with that setting, once those were checked.

**Cause.** Settings had a list of spellings of their own. **Fix.** They read the value as a `boolean` does.

**Test.** A line of `scenarios/alone/valid-statements.txt`. `26ad91b` answers its SET with 22023.
