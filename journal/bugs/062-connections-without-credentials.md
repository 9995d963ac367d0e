# Connections without credentials ended a node, locked clients out or restarted a run

**Found by** an independent model-run test of operations. The regression test then showed it on etcd's two ports.

**Symptom.** A few hundred idle connections ended a node that had a limited address space, and 4,096 slow ones locked out every client. Under a limit of
1,024 descriptors, 1,100 idle connections broke each of the four kinds of port: the node's, a run's, and etcd's client and peer ports.

**Cause.** A connection took a descriptor, and on the node's port a thread, before its handshake, with no limit of its own. The node's timeout applied to
each read. A failure to start a thread or to accept a connection was fatal.

**Fix.** `accept_tls_clients` serves every port. One thread performs all handshakes without blocking, each within 5 s (60 s on a run's port), and only an
authenticated client gets anything more. The handshakes in progress are limited to an eighth of the descriptors, and to 1,024. Beyond that, the oldest of the
largest group is closed, where a group is an address together with whether the ClientHello has arrived. So a flood displaces its own connections.

etcd 3.4 has no such limit. It now listens only on two Unix sockets in its private directory, still with mutual TLS, and a `TlsProxy` in the node serves its two public ports.
The proxy holds each socket file open with `O_PATH`, and connects through `/proc/self/fd`. So the files can be unlinked, and the length of the directory's path does not matter.
etcd's JSON gateway dials the client socket by name, once, and keeps that connection (`registerGateway` in `embed/serve.go` of 3.4.23). The node therefore unlinks the files after
etcd's first answer. If that connection ever broke, the member would fail its health probes and rejoin.

**Attempts that failed.** On loopback ports, other users of a member's machine could still exhaust etcd's connections. Permanent socket files in the data
directory made programs that copy it fail. Without TLS behind the proxy, etcd's error responses were unreadable. Sockets in `/tmp` were not tried: a full or cleaned `/tmp` would stop a member.

A flood from a client's own address can still close that client's handshake, if half the limit arrives during it. No server can prevent a flood that fills the network.

**Cost.** etcd's incoming traffic passes through the node's process, with four more threads. A paused node therefore also cuts off its etcd member. A transaction
sent to a member whose etcd is starting or paused now has an unknown outcome, where the handshake used to fail. The socket files exist while a member starts, and remain until its next start if it is killed then. No format or protocol changed.

**Tests.** `test_cluster_connection_limits.py`.
