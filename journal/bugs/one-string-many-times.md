# One long string in many columns took gigabytes

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, by giving one string of 30 MB to every construct that takes a list. The copies share their bytes, so no budget counts them. COPY TO wrote out such a row with no bound, and
`json_build_array` checked its size only at the end. Neither could be stopped. A row of COPY now has the bound of any result row, 256 MiB (54000), and the array is checked as it grows.

Test: `a_row_that_repeats_one_long_string_is_refused_in_time` in `cluster/shortages.rs`.
