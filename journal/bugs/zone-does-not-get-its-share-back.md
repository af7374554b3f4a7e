# After an outage, two copies could share a zone for good

Area: stores. Kind: promise. Outcome: fixed.

A lead of the review of `69d893fa`. A zone that had been healed away did not get all of its share back, if that filled its stores to over about 77%.

**Cause.** Parting two copies counted as a move for balance, which wants 30% of room.

**Fix.** It wants 15%, as healing does.

Test: the store's `healing::a_zone_that_is_back_gets_its_share_though_that_fills_most_of_it`. Cost: none.
