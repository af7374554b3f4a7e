# A trigger that its table's owner restored got the owner's rights

Area: access. Kind: security. Outcome: fixed.

An independent test of [an earlier fix](restored-trigger-lost-its-maker.md) found it, with `restore_by_session_authorization_loses_the_maker.py`. Under `confine_code` a grantee's trigger read the owner's tables.

**Cause.** With `--use-set-session-authorization` the owner runs CREATE TRIGGER. It lacks the maker's rights, so the note of the maker was passed over.

**Fix.** Such a trigger gets only the rights of PUBLIC. The owner can't be let give it the maker's.

**Cost.** Under `confine_code` it can't do all that it did before the dump, until its maker makes it again.

**Test.** `dumps::a_trigger_that_an_owner_restores_does_not_become_its_own`.
