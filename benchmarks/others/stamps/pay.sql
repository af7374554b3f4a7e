CALL pay(:request, :src, :dst, :amount);
