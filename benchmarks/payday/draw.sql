-- One payer in twenty is drawn from a Zipf curve. `hot` per cent of transfers pay a fee into one of 8 accounts, and as
-- many again add to the total of one of 300 branches: at the default of 6, that is 4% of row writes.
\set src case when random(1, 100) <= 5 then 1 + permute(random_zipfian(1, :accounts, 1.001) - 1, :accounts, :salt) else random(1, :accounts) end
\set dst 1 + (:src + random(0, :accounts - 2)) % :accounts
\set amount random(1, 5000)
\set kind random(1, 100)
\set fee case when :kind <= :hot then random(1, 50) else 0 end
\set fee_account case when :fee > 0 then random_zipfian(1, 8, 1.001) else 0 end
\set branch case when :kind > :hot and :kind <= 2 * :hot then random_zipfian(1, 300, 1.001) else 0 end
\set debit :amount + :fee
