-- After draw.sql: every transfer pays a fee into the same account.
\set fee 1
\set fee_account 1
\set low_gain case when :low = :dst then :amount else -1 - :amount end
\set high_gain -1 - :low_gain
