// Posts the transfers on standard input ("from to amount"), each exactly once, with pgx.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// One statement is one transaction and one round trip. If an earlier try did commit, the key is
// taken, nothing is recorded, and so no balance changes. The table refuses a transfer from an
// account to itself, which this UPDATE would meet only once.
const transfer = `
WITH recorded AS (
    INSERT INTO transfers (key, source, destination, amount) VALUES ($1, $2, $3, $4)
    ON CONFLICT (key) DO NOTHING
    RETURNING source, destination, amount
)
UPDATE accounts SET balance = balance + CASE id WHEN source THEN -amount ELSE amount END
FROM recorded WHERE id IN (source, destination)`

var passingStates = regexp.MustCompile(`^(08|40|57P)`)

func mayPass(err error) bool {
	var answer *pgconn.PgError
	return !errors.As(err, &answer) || passingStates.MatchString(answer.Code)
}

func main() {
	ctx := context.Background()
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	defer pool.Close()

	for {
		var source, destination int64
		var amount string
		if _, err := fmt.Scan(&source, &destination, &amount); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		var key [16]byte
		rand.Read(key[:])
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			_, err := pool.Exec(ctx, transfer, key, source, destination, amount)
			if err == nil {
				break
			}
			if !mayPass(err) || time.Now().After(deadline) {
				log.Fatal(err)
			}
			pool.Reset()
		}
		fmt.Printf("posted %x\n", key)
	}
}
