SELECT post(:request, jsonb_build_array(
  jsonb_build_object('account', 'users:' || :src::text, 'asset', 'EUR/2', 'amount', -:amount::int),
  jsonb_build_object('account', 'users:' || :dst::text, 'asset', 'EUR/2', 'amount', :amount::int)));
