#!/usr/bin/env bash
# Kafka (3 brokers, 3 KRaft controllers) on loopback under the event-building load. See README.md.
peer_options='fsync|trim|topics|partitions|block|workers|share-workers|fault|cores'
peer_options+='|(producer|consumer|share|forward|client)\..+'
# shellcheck source=testing/comparisons/common.sh
. "$(dirname "$0")/common.sh"

port=${opt[port]:-19400}
own_cores=$(awk '/^Cpus_allowed_list/ {print $2}' /proc/self/status)
voters=4@127.0.0.1:$((port + 4)),5@127.0.0.1:$((port + 5)),6@127.0.0.1:$((port + 6))
jvm=("$java" -XX:+PerfDisableSharedMem -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp "$classpath")

configure() {
  cat <<END
node.id=$1
log.dirs=$work/$1
controller.quorum.voters=$voters
controller.listener.names=CONTROLLER
listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT
min.insync.replicas=2
END
  if [ "$1" -gt 3 ]; then
    echo "process.roles=controller"
    echo "listeners=CONTROLLER://127.0.0.1:$((port + $1))"
  else
    cat <<END
process.roles=broker
listeners=PLAINTEXT://127.0.0.1:$((port + $1))
num.network.threads=4
num.io.threads=16
num.replica.fetchers=4
log.index.interval.bytes=4194304
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
replica.fetch.max.bytes=16777216
replica.fetch.response.max.bytes=67108864
message.max.bytes=16777216
offsets.topic.num.partitions=1
share.coordinator.state.topic.num.partitions=3
group.initial.rebalance.delay.ms=500
END
    [ "${opt[fsync]:-on}" = off ] || echo "log.flush.interval.messages=1"
    [ "${opt[trim]:-off}" = off ] || printf '%s\n' log.segment.bytes=134217728 \
      log.segment.delete.delay.ms=0 log.retention.check.interval.ms=250 log.initial.task.delay.ms=0
  fi
  printf '%s\n' "${server_settings[@]}"
}

formats=()
for node in 1 2 3 4 5 6; do
  configure $node >"$work/$node.properties"
  "${jvm[@]}" -XX:TieredStopAtLevel=1 kafka.tools.StorageTool format -t cGVlcnMtYmVuY2htYXJrcw \
    -c "$work/$node.properties" >"$work/format$node.out" 2>&1 &
  formats+=($!)
done
for pid in "${formats[@]}"; do wait "$pid"; done

read -ra broker_jvm <<<"${BROKER_JVM:--Xms4g -Xmx4g -Xmn2g -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch}"
# Each broker shares its cores with a controller.
IFS=/ read -ra cores <<<"${opt[cores]:-$own_cores/$own_cores/$own_cores}"
for node in 1 2 3; do
  start_server broker$node taskset -c "${cores[node - 1]}" \
    "${jvm[@]}" "${broker_jvm[@]}" kafka.Kafka "$work/$node.properties"
done
for node in 4 5 6; do
  start_server controller$node taskset -c "${cores[node - 4]}" \
    "${jvm[@]}" -Xmx512m -XX:TieredStopAtLevel=1 kafka.Kafka "$work/$node.properties"
done

run_load org.evbuf.comparisons.KafkaPeer \
  --servers 127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
