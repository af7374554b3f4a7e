# A user's function won over a built-in that fitted better, or came earlier in the path

Area: names. Kind: security. Outcome: fixed.

Shown by `names/user_function_beats_built_in.py`, `names/own_overload_beats_built_in.py`. A role that could create in
`public` replaced `current_setting` for everyone.

**Cause.** A built-in won only if the arguments had exactly its types, and those of the session never.

**Fix.** `bind/overloads.rs` ranks all candidates together. One is hidden only by another that wants the same arguments
in an earlier schema. Functions with defaults in two schemas, which were called ambiguous, follow the same rule.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.

Binding a call costs a few more lookups. Running it costs the same.
