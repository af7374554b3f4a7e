# Types were sought kind by kind, so a temporary one shadowed those of a hardened function

Area: names. Kind: security. Outcome: fixed.

Shown by `names/temp_type_shadows_hardened_definer.py`. A temporary domain ran its check with a definer's rights.

**Cause.** Four lookups each tried the whole path for one kind of type, and then the next kind.

**Fix.** `catalog/src/resolver.rs` is now the only place that turns a name into an object. It goes schema by schema, and
asks each for a type of any kind.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
