"""A rollover with an empty body changes the type of a field that was mapped dynamically while it
ran.

During the phase "building", one client sends bulks that each introduce a field, with 2.5 in some
documents and 3 in others. GET _mapping and a search confirm the field's type. After the switch some
fields have the other type, so 2.5 is searched as 2. No fault is injected. --control sends the same
bulks before each rollover starts.
"""

from writes_support import count_matches, get_properties, index_documents, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_for_task


def describe_field(url, field):
    """Returns the field's type, and the number of documents in which a search finds 2.5."""
    query = {"range": {field: {"gte": 2.25, "lte": 2.75}}}
    return get_properties(url, "listings")[field]["type"], count_matches(url, "listings", query)


def write_field(url, field):
    """A write must be refused exactly if it has a fraction and the field became a long."""
    values = [2.5, 3] * 8
    lines = [
        line
        for number, value in enumerate(values)
        for line in ({"index": {"_id": f"{field}-{number}"}}, {field: value})
    ]
    items = send_bulk(url, "/listings/_bulk?timeout=50s", lines)
    is_long = get_properties(url, "listings")[field]["type"] == "long"
    expected_statuses = [400 if is_long and value == 2.5 else 201 for value in values]
    assert [item["status"] for item in items] == expected_statuses, items


def run_trial(url, trial):
    task = None if CONTROL else send_checked(url, "POST", "/listings/_rollover", {})["task"]
    descriptions = {}
    for field_number in range(25):
        field = f"weight_{trial}_{field_number}"
        write_field(url, field)
        send_checked(url, "POST", "/listings/_refresh")
        description = describe_field(url, field)
        if task and send_checked(url, "GET", f"/_tasks/{task}")["progress"]["phase"] in (
            "switching",
            "done",
        ):
            break
        descriptions[field] = description
    if error := wait_for_task(
        url, task or send_checked(url, "POST", "/listings/_rollover", {})["task"]
    ).get("error"):
        raise RuntimeError(f"the rollover failed: {error}")
    changes = [
        f"{field}: {before} -> {after}"
        for field, before in descriptions.items()
        if (after := describe_field(url, field)) != before
    ]
    print(
        f"rollover {trial}: {len(changes)} of {len(descriptions)} fields changed (type, "
        f"matches): {changes}"
    )
    return changes


def main():
    with Cluster(3, memory="3gb") as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 8}})
        index_documents(
            url,
            "listings",
            {f"L{number}": {"title": f"desk lamp {number}"} for number in range(100_000)},
        )
        changes = [change for trial in range(5) for change in run_trial(url, trial)]
    return (
        f"rollovers changed {len(changes)} fields that they did not name: {changes}"
        if changes
        else None
    )


run_reproduction(main)
