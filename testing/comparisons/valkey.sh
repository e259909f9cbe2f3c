#!/usr/bin/env bash
# Valkey (shards of 1 primary + 2 replicas) on loopback under the event-building load. See README.md.
peer_options='shards|batch|claim|workers-per-shard'
# shellcheck source=testing/comparisons/common.sh
. "$(dirname "$0")/common.sh"

# start PORT [PRIMARY_PORT]
start() {
  mkdir "$work/$1"
  {
    cat <<END
bind 127.0.0.1
port $1
dir $work/$1
save ""
appendonly yes
appendfsync always
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
repl-backlog-size 64mb
client-output-buffer-limit replica 0 0 0
hash-max-listpack-entries 0
END
    [ $# = 1 ] || echo "replicaof 127.0.0.1 $2"
    printf '%s\n' "${server_settings[@]/=/ }"
  } >"$work/$1.conf"
  start_server "$1" "${VALKEY_SERVER:-valkey-server}" "$work/$1.conf"
  timeout 10 sh -c "until grep -qs 'Ready to accept' \"\$0\"; do sleep 0.02; done" "$work/$1.out"
}

primaries=
for ((shard = 0; shard < ${opt[shards]:-3}; shard++)); do
  port=$((${opt[port]:-19500} + 3 * shard))
  start "$port"
  start $((port + 1)) "$port"
  start $((port + 2)) "$port"
  primaries+=${primaries:+,}$port
done

run_load org.evbuf.comparisons.ValkeyPeer --primaries "$primaries"
