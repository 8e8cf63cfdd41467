"""J22 (S4): at Lord Howe's half-hour clock change, an hourly bucket must keep its start if it is
empty.

--control uses a zone whose clock changes by a whole hour.
"""

from datetime import datetime, timedelta

from operations_support import Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
ZONE = "Australia/Sydney" if CONTROL else "Australia/Lord_Howe"
HISTOGRAM = {"field": "listed_at", "calendar_interval": "hour", "time_zone": ZONE}


def list_bucket_starts(url, index, times):
    write_documents(url, index, [(str(time), {"listed_at": time.isoformat()}) for time in times])
    call_checked(url, "POST", f"/{index}/_refresh")
    body = {"size": 0, "aggs": {"hours": {"date_histogram": HISTOGRAM}}}
    buckets = call_checked(url, "POST", f"/{index}/_search", body)["aggregations"]["hours"][
        "buckets"
    ]
    return {bucket["key_as_string"] for bucket in buckets}


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        for day in ("2024-04-06", "2024-10-05"):
            start = datetime.fromisoformat(f"{day}T12:00:00+00:00")
            times = [start + timedelta(minutes=10 * number) for number in range(42)]
            filled = list_bucket_starts(url, f"filled-{day}", times)
            empty = list_bucket_starts(url, f"empty-{day}", [times[0], times[-1]])
            if empty != filled:
                return f"empty and filled buckets differ in the starts {sorted(empty ^ filled)}"


run_reproduction(main)
