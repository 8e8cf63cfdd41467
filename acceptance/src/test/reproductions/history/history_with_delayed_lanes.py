"""Runs history_check.py with the further fault delayed_lane, so that keep-alives and entries
overtake each other. The fault holds the REPLICATION or CONTROL connections of one node.
"""

import multiprocessing
import socket
import time
import weakref

import history_check
from history_faults import FaultInjector

from cluster import Network, run_reproduction

LANES = [b"REPLICATION", b"CONTROL"]
NODE_COUNT = 3
held_lanes = multiprocessing.RawArray("b", len(LANES) * NODE_COUNT**2)


def get_offset(lane: int, sender: int, receiver: int) -> int:
    return (lane * NODE_COUNT + sender) * NODE_COUNT + receiver


class DelayedSocket:
    def __init__(self, connection: socket.socket, offset: int) -> None:
        self.connection, self.offset = connection, offset
        self.setsockopt, self.shutdown = connection.setsockopt, connection.shutdown

    def sendall(self, data: bytes) -> None:
        while held_lanes[self.offset]:
            time.sleep(0.005)
        self.connection.sendall(data)


class LaneNetwork(Network):
    lanes_by_socket = weakref.WeakKeyDictionary()

    def serve_connection(self, inbound: socket.socket, target: int, port: int) -> None:
        hello = inbound.recv(256, socket.MSG_PEEK)
        for lane, name in enumerate(LANES):
            if name in hello:
                self.lanes_by_socket[inbound] = lane
        super().serve_connection(inbound, target, port)

    def forward_bytes(self, source, destination, sender: int, receiver: int) -> None:
        lane = self.lanes_by_socket.get(source, self.lanes_by_socket.get(destination))
        if lane is not None:
            destination = DelayedSocket(destination, get_offset(lane, sender, receiver))
        super().forward_bytes(source, destination, sender, receiver)


class LaneFaultInjector(FaultInjector):
    def inject_delayed_lane(self, index: int) -> dict:
        lane, direction = self.rng.choice([0, 0, 1]), self.rng.choice(["out", "in", "both"])
        for other in set(self.indices) - {index}:
            held_lanes[get_offset(lane, index, other)] = direction != "in"
            held_lanes[get_offset(lane, other, index)] = direction != "out"
        time.sleep(self.rng.choice([0.5, 2, 4, 7]))
        held_lanes[:] = [0] * len(held_lanes)
        return {"nodes": [index], "lane": lane, "direction": direction}


history_check.Network, history_check.FaultInjector = LaneNetwork, LaneFaultInjector
run_reproduction(history_check.main)
