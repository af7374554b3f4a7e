package bank;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.math.BigDecimal;
import java.util.UUID;

@Entity
@Table(name = "transfers")
public class Transfer {
    @Id
    private UUID key;
    private long source;
    private long destination;
    private BigDecimal amount;

    protected Transfer() {}

    Transfer(UUID key, long source, long destination, BigDecimal amount) {
        this.key = key;
        this.source = source;
        this.destination = destination;
        this.amount = amount;
    }

    boolean matches(long source, long destination, BigDecimal amount) {
        return this.source == source && this.destination == destination && this.amount.compareTo(amount) == 0;
    }
}
