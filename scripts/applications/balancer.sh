# Sourced. `start_balancer PORT DIR PORTS...` hands connections to each of PGHOST's ports in turn,
# and leaves its process id in $balancer.
start_balancer() {
  local each
  {
    printf 'global\n nbthread 2\nlisten nodes\n bind 127.0.0.1:%s\n balance roundrobin\n' "$1"
    printf ' timeout %s 1h\n' connect client server
    for each in "${@:3}"; do echo " server node$each $PGHOST:$each"; done
  } >"$2/haproxy.cfg"
  haproxy -db -f "$2/haproxy.cfg" >&2 &
  balancer=$!
  until pg_isready -q -h 127.0.0.1 -p "$1"; do sleep 0.1; done
}
