package bank;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.math.BigDecimal;

@Entity
@Table(name = "accounts")
public class Account {
    @Id
    private long id;
    private BigDecimal balance;

    void add(BigDecimal amount) {
        balance = balance.add(amount);
    }
}
