# Sourced by each script here, whose first argument is a checkout of the application.
#
# PGHOST, PGUSER and PGPASSWORD name the server and a superuser. PGPORTS lists its ports: with
# several, connections go to each in turn, through a balancer on BALANCER_PORT.
set -u
checkout=$(realpath "${1:?give the path of a checkout}")
work=$(mktemp -d)
helpers=()
trap 'kill "${helpers[@]}" 2>/dev/null; rm -rf "$work"' EXIT

read -ra ports <<<"${PGPORTS:-$PGPORT}"
export PGPORT=${ports[0]}
if ((${#ports[@]} > 1)); then
  PGPORT=${BALANCER_PORT:-6432}
  . "$(dirname "${BASH_SOURCE[0]}")/balancer.sh"
  start_balancer "$PGPORT" "$work" "${ports[@]}"
  helpers+=("$balancer")
  export PGHOST=127.0.0.1
fi

# Makes an empty database, and points PGDATABASE and $url at it.
fresh_database() {
  PGOPTIONS=--client-min-messages=warning psql -qX -d postgres \
    -c "DROP DATABASE IF EXISTS $1 WITH (FORCE)" -c "CREATE DATABASE $1"
  export PGDATABASE=$1
  url="postgres://$PGUSER:$PGPASSWORD@$PGHOST:$PGPORT/$1"
}

load() { for file; do psql -qX -v ON_ERROR_STOP=1 -o /dev/null -f "$file" || return; done; }

# Passes on the output of `go test -v`, and then counts its tests.
count_go_tests() {
  tee "$work/go.log"
  echo "$(grep -ac '^--- PASS' "$work/go.log") passed, $(grep -ac '^--- FAIL' "$work/go.log") failed"
}
