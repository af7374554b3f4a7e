# A byte order mark made another secret, and PSS had no channel binding

Area: access. Kind: promise. Outcome: fixed.

A tester saved `secret.new` with a byte order mark on one machine, which silently had another secret than the rest. And `channel_binding=require` failed with a certificate that is signed with RSA-PSS.

**Cause.** A secret is its file's bytes. The hash for the binding came from the signature's algorithm, and PSS has it in its parameters.

**Fix.** A new secret with a mark is refused by name. One that is in use stays as it is, since dropping the mark would change it. PSS's parameters are read.

Tests: `rotation::a_new_secret_with_a_byte_order_mark_is_refused`, `certificates::a_login_is_bound_to_a_certificate_that_is_signed_with_pss`.
