# The check of an XML value ran past its timeout

Area: hangs. Kind: stop. Outcome: fixed.

A cast of 6,000 elements with 999 attributes each took 8 s under a timeout of 1 s, and then succeeded. Each attribute is compared with the
earlier ones of its element, and nothing looked at the interrupt.

The check now looks at it for each tag. `xml_is_well_formed` passes that error on, and does not take it for "no". Stored values are not checked again.

Test: `a_timeout_ends_the_check_of_xml` in `protocol/limits.rs`.
