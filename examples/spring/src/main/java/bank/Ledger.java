package bank;

import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import java.math.BigDecimal;
import java.util.UUID;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Repository;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.server.ResponseStatusException;

@Repository
public class Ledger {
    private final EntityManager entities;

    Ledger(EntityManager entities) {
        this.entities = entities;
    }

    /** Does nothing if an earlier try with this key has committed. */
    @Transactional
    public void post(UUID key, long source, long destination, BigDecimal amount) {
        // In the order of their ids, so that transfers don't deadlock. An earlier try has ended once these are locked.
        var lower = lock(Math.min(source, destination));
        var higher = lock(Math.max(source, destination));
        var earlier = entities.find(Transfer.class, key);
        if (earlier == null) {
            entities.persist(new Transfer(key, source, destination, amount));
            (source < destination ? lower : higher).add(amount.negate());
            (source < destination ? higher : lower).add(amount);
        } else if (!earlier.matches(source, destination, amount)) {
            throw new ResponseStatusException(HttpStatus.CONFLICT, "another transfer has this key");
        }
    }

    private Account lock(long id) {
        var account = entities.find(Account.class, id, LockModeType.PESSIMISTIC_WRITE);
        if (account == null) throw new ResponseStatusException(HttpStatus.NOT_FOUND, "no account " + id);
        return account;
    }
}
