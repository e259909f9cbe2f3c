# shellcheck shell=bash
# Sourced by each peer's script, once that has listed its own options in $peer_options:
# options, server bookkeeping, clean-up and the load JVM.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
java=${JAVA_HOME:+$JAVA_HOME/bin/}java
classpath="$here/target/classes:$here/target/lib/*"
if [ ! -d "$here/target/lib" ] ||
  [ -n "$(find "$here/src" "$here/pom.xml" -newer "$here/target/lib")" ]; then
  rm -rf "$here/target"
  (cd "$here/../.." && mvn -q -B -f testing/comparisons/pom.xml package >&2)
fi

declare -A opt
args=("$@")
server_settings=() # --server.NAME VALUE goes into every server's configuration
label=
while [ $# -gt 0 ]; do
  if [[ ! $1 =~ ^--(data|port|mode|rate|window|warmup|seconds|max-gb|server\..+|${peer_options:?})$ ]]; then
    echo "unknown option $1: see $here/README.md" >&2
    exit 2
  fi
  opt[${1#--}]=${2?"$1 needs a value"}
  case $1 in --server.*) server_settings+=("${1#--server.}=$2") ;; esac
  [ "$1" = --data ] || label+="${label:+ }$1 $2"
  shift 2
done
mkdir -p "${opt[data]:?--data DIR is required}"
work=$(mktemp -d "${opt[data]}/run.XXXXXX")

pids=()
cleanup() {
  local status=$?
  { kill -KILL "${pids[@]}"; wait; } 2>/dev/null || true
  [ "$status" = 0 ] || tail -n 5 "$work"/*.out >&2 || true
  rm -rf "$work"
  sync -f "${opt[data]}" # leave no writeback behind for the next run
}
trap cleanup EXIT
trap 'exit 143' TERM INT

# start_server NAME COMMAND...
start_server() {
  "${@:2}" >"$work/$1.out" 2>&1 &
  pids+=($!)
}

# run_load CLASS OPTION...: the caller's own options come last, so they win.
run_load() {
  "$java" -Xms12g -Xmx12g -Xmn4g -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch \
    -XX:+PerfDisableSharedMem -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$classpath" "$@" \
    --pids "$(IFS=,; echo "${pids[*]}")" --device "$(stat -c %Hd:%Ld "$work")" --label "$label" "${args[@]}" &
  pids+=($!)
  wait $!
}
