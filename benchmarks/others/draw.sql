-- Two accounts. One payee in ten is a shop, drawn from a Zipf curve.
\set payer random(0, :accounts - 1)
\set payee case when random(1, 10) = 1 then permute(random_zipfian(1, :accounts, 1.001) - 1, :accounts, :salt) else random(0, :accounts - 1) end
\set src 1 + :payer
\set dst 1 + case when :payee = :payer then (:payee + 1) % :accounts else :payee end
\set low least(:src, :dst)
\set high greatest(:src, :dst)
\set request random(0, 9000000000000000000)
\set amount random(1, 5000)
