# An import refused a function whose record had other types on another branch

Area: moving. Kind: promise. Outcome: fixed.

Seen in an earlier review (K39). It has no script.

**Cause.** The rehearsal bound each statement with the record's last assignment in the text.

**Fix.** A statement that fails is tried with each earlier assignment, one record at a time.

**Cost.** A mistake that fits an earlier assignment is not named. It fails at its call, as on PostgreSQL.

**Test.** `import_chores::a_record_may_have_other_types_on_another_branch`.
