# An import changed the order of text without consent

Area: moving. Kind: wrong. Outcome: fixed.

The manual warned of it. The warning also took no account of the target's own locale.

**Cause.** A dump does not name its database's locale, so the rehearsal can't fail for it.

**Fix.** `locale.rs` compares both sides, and a difference needs `--change-locale`. That is a flag of its own, since nearly every source in `en_US.UTF-8` needs it, and `--skip-unsupported` consents to losses too.

**Test.** In `cluster/import_differences.rs`: `text_keeps_its_order_unless_the_operator_consents`.
