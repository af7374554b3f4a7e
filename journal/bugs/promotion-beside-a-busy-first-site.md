# `promote` took over from a site that was still in use

Area: backups. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: W2, a caveat of the manual. It has no script.

**Cause.** Nothing looked whether the archive was still growing.

**Fix.** With `--from` it lets two segments pass, which may have earlier commits, and needs `--accept-loss` if the next two write to a table. Without the archive, or for a site
that commits less often than that, it can't tell.

**Test.** `a_promotion_needs_consent_while_the_first_site_is_in_use`, in `cluster/takeovers.rs`.

**Cost.** A promotion takes 2 s longer, or 4 s beside an idle first site.
