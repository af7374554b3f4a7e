package bank;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/** Posts each transfer exactly once, with Spring Boot, Hibernate and HikariCP. */
@SpringBootApplication
@RestController
public class Payments {
    record Order(long source, long destination, BigDecimal amount) {}

    private final Ledger ledger;
    private final Duration patience;

    Payments(Ledger ledger, @Value("${bank.patience}") Duration patience) {
        this.ledger = ledger;
        this.patience = patience;
    }

    /** The retry is outside the transaction, so each try has a connection of its own. */
    @PutMapping("/transfers/{key}")
    void pay(@PathVariable UUID key, @RequestBody Order order) throws InterruptedException {
        var deadline = Instant.now().plus(patience);
        while (true) {
            try {
                ledger.post(key, order.source(), order.destination(), order.amount());
                return;
            } catch (RuntimeException error) {
                if (!mayPass(error) || !Instant.now().isBefore(deadline)) throw error;
                Thread.sleep(20);
            }
        }
    }

    /**
     * When a connection breaks, HikariCP closes it at once. Spring's rollback then fails, and that error replaces the
     * first. Its cause is HikariCP's "Connection is closed", which has no SQLSTATE. So the lack of one counts too.
     */
    static boolean mayPass(Throwable error) {
        for (var cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof SQLException it) {
                return it.getSQLState() == null || it.getSQLState().matches("(08|40|57P).*");
            }
        }
        return false;
    }

    /** The tables' checks refuse an overdraft, and whatever would not conserve money. */
    @ExceptionHandler(DataIntegrityViolationException.class)
    @ResponseStatus(HttpStatus.UNPROCESSABLE_ENTITY)
    void refuse() {}

    public static void main(String[] arguments) {
        SpringApplication.run(Payments.class, arguments);
    }
}
