"""index.expiry.after "6M" is accepted and read as six minutes, so expiry deletes almost every
document.

M is the unit of months in Cedarline's own date math (now-6M). OpenSearch 3.5 refuses it in a time
value with a 400, so that it cannot be mistaken for minutes. A 400, or six months, counts as no
violation.
--control sets "180d".
"""

import time

from writes_support import count_matches, index_documents, read_events

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 100
DAY_MILLIS = 86_400_000


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings", {"mappings": {"properties": {"listed_at": {"type": "date"}}}}
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        now_millis = int(time.time() * 1000)
        index_documents(
            url,
            "listings",
            {
                f"L{age_days}": {"listed_at": now_millis - age_days * DAY_MILLIS}
                for age_days in range(1, DOCUMENT_COUNT + 1)
            },
        )
        send_checked(url, "POST", "/listings/_refresh")
        print(
            "documents before now-6M:",
            count_matches(url, "listings", {"range": {"listed_at": {"lte": "now-6M"}}}),
        )
        status, response = send_request(
            url,
            "PUT",
            "/listings/_settings",
            {"index.expiry.field": "listed_at", "index.expiry.after": "180d" if CONTROL else "6M"},
        )
        print("PUT _settings:", status, response)
        if status == 400:
            return None
        time.sleep(12)
        settings = send_checked(url, "GET", "/listings/_settings?flat_settings=true")["listings"][
            "settings"
        ]
        remaining_count = count_matches(url, "listings", {"match_all": {}})
        delete_count = sum(event["op"] == "delete" for event in read_events(url, "audit"))
    if remaining_count < DOCUMENT_COUNT:
        return (
            f"with index.expiry.after={settings['index.expiry.after']}, {remaining_count} of "
            f"{DOCUMENT_COUNT} documents"
            f" aged 1 to 100 days remain; a default consumer got {delete_count} deletes"
        )
    return None


run_reproduction(main)
