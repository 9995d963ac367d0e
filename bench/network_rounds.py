#!/usr/bin/env python3
"""Times rounds in which every host sends a message to every other and waits for all of theirs.

A run without a halo needs one such round per lookahead, so this bounds its speed on a network.
Start the same command on all hosts within a minute, each with its own --index.
"""

import argparse
import socket
import time

ROUND_COUNT = 500
CONNECT_TIMEOUT_S = 60


def connect_to_host(host: str, port: int) -> socket.socket:
    deadline_s = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.1)


def time_round_ms(peers: list[socket.socket], message_bytes: int) -> float:
    message = bytes(message_bytes)
    start_s = time.monotonic()
    for _ in range(ROUND_COUNT):
        for peer in peers:
            peer.sendall(message)
        for peer in peers:
            if peer.recv(message_bytes, socket.MSG_WAITALL) != message:
                raise ConnectionError(f"{peer.getpeername()} closed the connection")
    return (time.monotonic() - start_s) * 1000 / ROUND_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", help="comma-separated host names")
    parser.add_argument("--index", type=int, required=True, help="of this host, from 0")
    parser.add_argument("--port", type=int, default=7399)
    options = parser.parse_args()

    hosts = options.hosts.split(",")
    with socket.create_server(("", options.port)) as listener:
        peers = [connect_to_host(host, options.port) for host in hosts[: options.index]]
        peers += [listener.accept()[0] for _ in range(options.index + 1, len(hosts))]
    for peer in peers:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    time_round_ms(peers, 1)
    # An empty promise, and about what a pair of eight machines exchanges per round of heavy.toml.
    for message_bytes in (32, 32_000):
        print(f"{message_bytes} bytes: {time_round_ms(peers, message_bytes):.2f} ms per round")


if __name__ == "__main__":
    main()
