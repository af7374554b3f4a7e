# A plain import left a SECURITY DEFINER function open, if its body needed a key

Area: moving. Kind: security. Outcome: fixed.

Newly found, as a sibling of [the import that lost restrictions](import-loses-restrictions.md). Everyone could call it, with the importing
superuser's rights.

**Cause.** A dump puts a function whose body groups by a primary key after the rows. Functions were closed before the rows, and one that
did not exist then was taken for unsupported.

**Fix.** Such a function, or a materialized view, is closed and given its owner in the transaction that creates it.

**Test.** `cluster/importing.rs::a_plain_import_opens_nothing`.
