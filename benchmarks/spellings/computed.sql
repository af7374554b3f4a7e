-- A function locks each account, checks it, and writes back what it has computed.
SELECT post_computed(md5(:request)::uuid, :src, :dst, :amount, :fee, :fee_account);
