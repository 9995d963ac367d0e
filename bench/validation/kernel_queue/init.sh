#!/bin/busybox sh
# shellcheck shell=dash disable=SC2154
# The init process of linux_bottleneck.py. The kernel's command line sets the lowercase variables.
# Packets pass the namespaces sender, bottleneck, delay and receiver, in this order or in reverse.
set -e
export PATH=/bin
/bin/busybox --install -s /bin
mount -t proc proc /proc
for module in /modules/*; do insmod "$module"; done
index=0
for namespace in sender bottleneck delay receiver; do
  index=$((index + 1))
  /ip netns add "$namespace"
  /ip netns exec "$namespace" sysctl -q -w net.ipv4.ip_forward=1 net.ipv4.tcp_timestamps=0 \
    net.ipv4.tcp_ecn="$ecn" net.ipv4.tcp_rmem="4096 33554432 33554432"
  if [ "$index" -gt 1 ]; then
    # With one segment per buffer, the queue sees single packets.
    /ip link add out netns "$previous" gso_max_segs 1 up type veth peer name in netns "$namespace"
    /ip -n "$namespace" link set in up
    /ip -n "$previous" address add "192.0.2.$((index - 1))" peer "192.0.2.$index" dev out
    /ip -n "$namespace" address add "192.0.2.$index" peer "192.0.2.$((index - 1))" dev in
    /ip -n "$previous" route replace 192.0.2.4 via "192.0.2.$index"
    [ "$index" -eq 2 ] || /ip -n "$namespace" route add 192.0.2.1 via "192.0.2.$((index - 1))"
  fi
  previous=$namespace
done
/ip -n delay route replace 192.0.2.4 dev out

# The small burst only makes up for the latency of the timers.
/tc -n bottleneck qdisc add dev out root handle 1: htb default 1
/tc -n bottleneck class add dev out parent 1: classid 1:1 htb rate "$rate_bps" burst 100 cburst 100 \
  quantum 1514
/tc -n bottleneck qdisc add dev out parent 1:1 "$queue" limit 1000 "$marking"
/tc -n delay qdisc add dev out root netem delay "${forward_delay_us}us" limit 100000
/tc -n delay qdisc add dev in root netem delay "${reverse_delay_us}us" limit 100000
echo "result: $(/bottleneck_flows "$sender" "$flow_count" "$warmup_s" "$duration_s")"
