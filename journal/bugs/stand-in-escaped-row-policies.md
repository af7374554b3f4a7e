# An owner's stand-in escaped that owner's row policies

Area: moving. Kind: security. Outcome: fixed.

Found by a tester: after a plain import, a branch's view showed all branches.

**Cause.** A stand-in has another name and no memberships, and policies go by both.

**Fix.** The import stops if an owner has a view or a definer's function, and may use a table whose row security would tell the two apart. No flag but `--trust-owners` overrides that, and `--follow` needs no stand-ins. Adding the stand-in to the policies would not have served a condition that asks for `current_user`.

**Cost.** It does not look whether that view reads that table, so it may stop needlessly.

**Test.** `import_differences::no_stand_in_escapes_its_owners_row_security`.
