"""K9: the only relay runs out of heap, and exits with 3, which means that another has taken over
and it must not restart.

The relay has a heap of 256 MiB (the default with 1 GiB of memory), and reaches a SASL_SSL listener
without --kafka-config, so Kafka's client reads a TLS alert as a length of 352 MB. --control passes
the configuration. Needs KAFKA_CLASSPATH.
"""

import subprocess
from pathlib import Path

from clients_support import COMMAND_ENVIRONMENT, find_java
from kafka_support import Kafka, compare_events, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required"


def main():
    COMMAND_ENVIRONMENT["CEDARLINE_JAVA_OPTS"] = "-Xmx256m"
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, key_store, config_file = (
            cluster.urls[0],
            cluster.directory / "broker.p12",
            cluster.directory / "client.properties",
        )
        subprocess.run(
            [
                Path(find_java()).with_name("keytool"),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-keystore",
                key_store,
                "-storepass",
                "test-only",
                "-dname",
                "CN=broker",
                "-ext",
                "SAN=ip:127.0.0.1",
            ],
            check=True,
            capture_output=True,
        )
        secured_address = f"127.0.0.1:{BASE_PORT + 81}"
        settings = [
            f"listeners=PLAINTEXT://127.0.0.1:{BASE_PORT + 71},SASL_SSL://{secured_address}",
            "sasl.enabled.mechanisms=PLAIN",
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL",
            f"ssl.keystore.location={key_store}",
            "ssl.keystore.password=test-only",
            f'listener.name.sasl_ssl.plain.sasl.jaas.config={LOGIN_MODULE} user_relay="test-only";',
        ]
        config_file.write_text(
            f"security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nssl.truststore.location={key_store}\n"
            f"ssl.truststore.password=test-only\nsasl.jaas.config={LOGIN_MODULE} "
            'username="relay" password="test-only";'
        )
        with Kafka(cluster.directory, 1, settings_by_node={1: settings}) as kafka:
            send_checked(
                url,
                "PUT",
                "/listings",
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0}},
            )
            send_checked(url, "PUT", "/_feed/events", {"index": "listings"})
            event_ids = write_documents(url, "listings", 1000)
            relay = kafka.start_relay(
                [url],
                "events",
                "events",
                "--partitions",
                "1",
                *(["--kafka-config", config_file] if CONTROL else []),
                servers=secured_address,
            )
            wait_until(
                lambda: (
                    relay.poll() is not None
                    or send_checked(url, "GET", "/_feed/events")["lag_events"] == 0
                ),
                90,
                "exit or lag of 0",
            )
            if relay.poll() == 3:
                return (
                    "exit code 3 without a second relay: "
                    f"{relay.log_file.read_text().splitlines()[-1]}"
                )
            return compare_events(event_ids, kafka.read_events("events")) if CONTROL else None


run_reproduction(main)
