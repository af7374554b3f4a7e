# RENAME VALUE missed a label inside an array literal

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/enum_rename_in_array_literal.py`. A table became unreadable, or its unique index covered other rows.

**Cause.** The renaming was refused only if a definition had the text `'label'`.

**Fix.** Literals are compared by the values that they bind to, and rewritten with the new label. So the renaming is no
longer refused.

**Test.** `following.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
