-- As in payday: one payer in twenty is drawn from a Zipf curve, and 6% of transfers pay a fee. Accounts 1 to 8 collect fees.
\set customers :accounts - 8
\set payer case when random(1, 100) <= 5 then permute(random_zipfian(1, :customers, 1.001) - 1, :customers, :salt) else random(0, :customers - 1) end
\set src 9 + :payer
\set dst 9 + (:payer + random(1, :customers - 1)) % :customers
\set request random(0, 9000000000000000000)
\set amount random(1, 5000)
\set fee case when random(1, 100) <= 6 then random(1, 50) else 0 end
\set fee_account random_zipfian(1, 8, 1.001)
\set low least(:src, :dst)
\set high greatest(:src, :dst)
\set low_gain case when :low = :dst then :amount else 0 - :amount - :fee end
\set high_gain 0 - :low_gain - :fee
