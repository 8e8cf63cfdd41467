"""Starts Kafka nodes from KAFKA_CLASSPATH: org.apache.kafka:kafka_2.13 with its dependencies and an
SLF4J binding.
"""

import collections
import contextlib
import json
import os
import signal
import socket
import subprocess
import threading

from clients_support import COMMAND_ENVIRONMENT, SUPPORT_DIRECTORY, find_java

from cluster import BASE_PORT, send_checked, wait_until

CLUSTER_ID = "Q2VkYXJsaW5lVGVzdDAwMQ"
CONTROLLER_ID = 0


class Kafka:
    """Node 0 is the controller, and nodes 1 to broker_count are brokers on base_port + id."""

    def __init__(
        self,
        directory,
        broker_count,
        base_port=BASE_PORT + 70,
        settings=(),
        settings_by_node=None,
        format_options=(),
    ):
        self.format_options = format_options
        self.directory, self.base_port, self.processes, self.relays = (
            directory / "kafka",
            base_port,
            {},
            [],
        )
        self.directory.mkdir()
        self.java = [
            find_java(),
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            os.environ["KAFKA_CLASSPATH"],
        ]
        self.node_ids = range(broker_count + 1)
        self.bootstrap_servers = ",".join(
            f"127.0.0.1:{base_port + node_id}" for node_id in self.node_ids[1:]
        )
        replica_count = 3 if broker_count >= 3 else 1
        for node_id in self.node_ids:
            role, listener = (
                ("controller", "CONTROLLER")
                if node_id == CONTROLLER_ID
                else ("broker", "PLAINTEXT")
            )
            self.get_config_file(node_id).write_text(
                "\n".join(
                    [
                        f"process.roles={role}",
                        f"node.id={node_id}",
                        f"listeners={listener}://127.0.0.1:{base_port + node_id}",
                        "controller.listener.names=CONTROLLER",
                        f"controller.quorum.voters=0@127.0.0.1:{base_port}",
                        f"log.dirs={self.directory}/data-{node_id}",
                        "log.cleaner.dedupe.buffer.size=4194304",
                        f"transaction.state.log.replication.factor={replica_count}",
                        f"transaction.state.log.min.isr={min(2, replica_count)}",
                        "transaction.state.log.num.partitions=1",
                        *settings,
                        *(settings_by_node or {}).get(node_id, ()),
                    ]
                )
            )

    def __enter__(self):
        try:
            formats = [
                subprocess.Popen(
                    [
                        *self.java,
                        "kafka.tools.StorageTool",
                        "format",
                        f"--cluster-id={CLUSTER_ID}",
                        f"--config={self.get_config_file(node_id)}",
                        *self.format_options,
                    ],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
                for node_id in self.node_ids
            ]
            if any([process.wait() for process in formats]):
                raise RuntimeError("kafka.tools.StorageTool failed")
            for node_id in self.node_ids:
                self.start_node(node_id)
            for node_id in self.node_ids:
                wait_until(
                    lambda node_id=node_id: "Kafka Server started" in self.read_log(node_id),
                    120,
                    f"start of Kafka node {node_id}",
                )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.relays, *self.processes.values()]:
            process.kill()
            process.wait()

    def get_config_file(self, node_id):
        return self.directory / f"server-{node_id}.properties"

    def read_log(self, node_id):
        return (self.directory / f"server-{node_id}.log").read_text(errors="replace")

    def start_node(self, node_id, java_arguments=("kafka.Kafka",)):
        with open(self.directory / f"server-{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(
                [
                    *self.java,
                    "-Dorg.slf4j.simpleLogger.showDateTime=true",
                    "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                    *java_arguments,
                    str(self.get_config_file(node_id)),
                ],
                stdout=log,
                stderr=log,
            )

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait(120)

    def run_tool(self, *arguments):
        command = [
            *self.java,
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
            str(SUPPORT_DIRECTORY / "KafkaTool.java"),
            self.bootstrap_servers,
            *map(str, arguments),
        ]
        return subprocess.run(
            command, stdout=subprocess.PIPE, text=True, check=True, timeout=150
        ).stdout

    def read_events(self, topic):
        """Returns the events that a read_committed consumer sees, in each partition's order."""
        return [json.loads(line) for line in self.run_tool("read", topic).splitlines()]

    def start_relay(self, urls, consumer, topic, *options, servers=None):
        log_file = self.directory / f"relay-{len(self.relays)}.log"
        with open(log_file, "wb") as log:
            relay = subprocess.Popen(
                [
                    "bin/cedarline",
                    "relay",
                    "kafka",
                    consumer,
                    "--url",
                    ",".join(urls),
                    "--topic",
                    topic,
                    "--bootstrap-servers",
                    servers or self.bootstrap_servers,
                    *options,
                ],
                stdout=log,
                stderr=log,
                env=COMMAND_ENVIRONMENT,
            )
        relay.log_file = log_file
        self.relays.append(relay)
        return relay


class OldKafka(Kafka):
    """Brokers from OLD_KAFKA_CLASSPATH, which has Kafka 2.4. Node 0 is their ZooKeeper server."""

    def __enter__(self):
        try:
            for node_id in self.node_ids:
                self.start_node(node_id)
                message = "Kafka startTimeMs" if node_id != CONTROLLER_ID else "binding to port"
                wait_until(
                    lambda node_id=node_id, message=message: message in self.read_log(node_id),
                    120,
                    f"start of Kafka node {node_id}",
                )
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_node(self, node_id):
        config_file = self.get_config_file(node_id)
        if node_id == CONTROLLER_ID:
            main_class = "org.apache.zookeeper.server.ZooKeeperServerMain"
            settings = [
                f"dataDir={self.directory}/data-{node_id}",
                f"clientPort={self.base_port}",
                "clientPortAddress=127.0.0.1",
                "admin.enableServer=false",
            ]
        else:
            main_class = "kafka.Kafka"
            settings = [
                config_file.read_text(),
                f"broker.id={node_id}",
                f"zookeeper.connect=127.0.0.1:{self.base_port}",
                "zookeeper.session.timeout.ms=30000",
            ]
        config_file.write_text("\n".join(settings))
        super().start_node(node_id, ["-cp", os.environ["OLD_KAFKA_CLASSPATH"], main_class])


class KafkaProxy:
    """Forwards Kafka connections. on_request(api_key, client_id, frame, inbound, outbound) returns
    False to keep a frame.
    """

    def __init__(self, port, target_port, on_request):
        self.listener, self.target_port, self.on_request = (
            socket.create_server(("127.0.0.1", port)),
            target_port,
            on_request,
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(
                target=self.forward_requests, args=(self.listener.accept()[0],), daemon=True
            ).start()

    def forward_requests(self, inbound):
        with (
            inbound,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self.target_port)) as outbound,
        ):
            for connection in (inbound, outbound):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(
                target=self.forward_responses, args=(outbound, inbound), daemon=True
            ).start()
            try:
                while len(prefix := inbound.recv(4, socket.MSG_WAITALL)) == 4:
                    frame = prefix + inbound.recv(int.from_bytes(prefix, "big"), socket.MSG_WAITALL)
                    client_id = frame[
                        14 : 14 + int.from_bytes(frame[12:14], "big", signed=True)
                    ].decode()
                    if (
                        self.on_request(
                            int.from_bytes(frame[4:6], "big"), client_id, frame, inbound, outbound
                        )
                        is not False
                    ):
                        outbound.sendall(frame)
            finally:
                outbound.shutdown(socket.SHUT_RDWR)

    @staticmethod
    def forward_responses(outbound, inbound):
        with contextlib.suppress(OSError):
            while data := outbound.recv(1 << 16):
                inbound.sendall(data)
        with contextlib.suppress(OSError):
            inbound.shutdown(socket.SHUT_RDWR)


def write_documents(url, index, count):
    """Returns the event ids of count acknowledged writes."""
    body = "".join(
        f'{{"index":{{"_id":"L{i}"}}}}\n{{"price":{i}}}\n' for i in range(count)
    ).encode()
    return [
        item["index"]["_event_id"]
        for item in send_checked(url, "POST", f"/{index}/_bulk", body)["items"]
    ]


def compare_events(event_ids, events):
    """Returns a description of the difference between the acknowledged event_ids and a topic's
    events, or None.
    """
    counts = collections.Counter(event["event_id"] for event in events)
    missing_count, repeated_count = (
        len(set(event_ids) - set(counts)),
        sum(count > 1 for count in counts.values()),
    )
    summary = (
        f"{len(event_ids)} acknowledged writes, {len(events)} read_committed records: "
        f"{missing_count} events missing, {repeated_count} repeated"
    )
    print(summary)
    return summary if missing_count or repeated_count else None
