-- A function locks all its accounts with one statement, before anything else.
SELECT post_listed(md5(:request)::uuid, :src, :dst, :amount, :fee, :fee_account);
