"""C7, C8: sequences of `load` runs that end with exit code 0 and a wrong index or feed. --control
omits each trigger.

reverted-file: content A, then B with --restart, then A at the same path; expected: a refusal, or A
in the index.
stale-checkpoint: A is killed, B is loaded with --restart, then A with --restart; expected: A in the
index.
failed-refresh: with --restart, the response to the final refresh is lost (exit code 1), and the
command is repeated.
moved-alias: the alias moves during the load, which exits with 0, and the command is repeated.
deleted-index: the index is deleted during the load; expected: exit code 1.
moved-symlink: the symbolic link that is loaded gets a new target between the two passes, and the
command is repeated.
"""

import collections

from clients_support import read_feed, run_load, start_http_proxy, start_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 1000
OPTIONS = ("--id-field", "sku", "--bulk-size", "100", "--concurrency", "1")


def write_file(cluster, index, price):
    file = cluster.directory / f"{index}.csv"
    file.write_text("sku,price\n" + "".join(f"S{i},{price}\n" for i in range(ROW_COUNT)))
    return file


def start_proxy_with_action(port, url, action):
    """Runs action before the response to the fifth bulk is forwarded."""
    bulk_paths = []

    def count_bulk(_, path):
        if "_bulk" in path:
            bulk_paths.append(path)
            if len(bulk_paths) == 5:
                action()

    return start_http_proxy(port, url, count_bulk)


def check_rows(url, index, result):
    exit_code, output = result
    count = send_checked(url, "POST", f"/{index}/_count", {"query": {"term": {"price": 1}}})[
        "count"
    ]
    if exit_code == 0 and count != ROW_COUNT:
        return (
            f"exit code 0 ({output.splitlines()[-1]}), but {count} of {ROW_COUNT} documents have "
            "the file's value"
        )


def check_events(url, consumer):
    counts = collections.Counter(event["id"] for event in read_feed(url, consumer))
    if doubled_count := sum(count > 1 for count in counts.values()):
        return f"{doubled_count} rows have two events"


def check_reverted_file(cluster, url, index):
    for price, options in [(1, ())] + ([] if CONTROL else [(2, ("--restart",))]):
        run_load(cluster, url, write_file(cluster, index, price), index, *OPTIONS, *options)
    return check_rows(
        url, index, run_load(cluster, url, write_file(cluster, index, 1), index, *OPTIONS)
    )


def check_stale_checkpoint(cluster, url, index):
    proxy_url = start_proxy_with_action(BASE_PORT + 90, url, lambda: process.kill())
    process = start_load(cluster, proxy_url, write_file(cluster, index, 1), index, *OPTIONS)
    process.communicate()
    if not CONTROL:
        run_load(cluster, url, write_file(cluster, index, 2), index, *OPTIONS, "--restart")
    return check_rows(
        url,
        index,
        run_load(cluster, url, write_file(cluster, index, 1), index, *OPTIONS, "--restart"),
    )


def check_failed_refresh(cluster, url, index):
    send_checked(url, "PUT", f"/{index}", {})
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
    lost_request = "_bulk" if CONTROL else "/_refresh"
    proxy_url = start_http_proxy(BASE_PORT + 91, url, lambda _, path: lost_request not in path)
    arguments = (
        write_file(cluster, index, 1),
        index,
        *OPTIONS,
        "--restart",
        "--retry-timeout",
        "3s",
    )
    if run_load(cluster, proxy_url, *arguments)[0] == 1:
        run_load(cluster, url, *arguments)
    return check_events(url, index)


def check_moved_alias(cluster, url, alias):
    send_checked(url, "PUT", f"/{alias}-1", {"aliases": {alias: {}}})
    send_checked(url, "PUT", f"/{alias}-2", {})
    send_checked(url, "PUT", f"/_feed/{alias}", {"index": f"{alias}-2"})
    actions = [
        {"remove": {"index": f"{alias}-1", "alias": alias}},
        {"add": {"index": f"{alias}-2", "alias": alias}},
    ]
    proxy_url = start_proxy_with_action(
        BASE_PORT + 92,
        url,
        lambda: CONTROL or send_checked(url, "POST", "/_aliases", {"actions": actions}),
    )
    for _ in range(2):
        run_load(cluster, proxy_url, write_file(cluster, alias, 1), alias, *OPTIONS)
    return check_events(url, alias)


def check_deleted_index(cluster, url, index):
    proxy_url = start_proxy_with_action(
        BASE_PORT + 93, url, lambda: CONTROL or send_checked(url, "DELETE", f"/{index}")
    )
    result = run_load(cluster, proxy_url, write_file(cluster, index, 1), index, *OPTIONS)
    return check_rows(url, index, result) if result[0] == 0 else None


def check_moved_symlink(cluster, url, index):
    send_checked(url, "PUT", f"/{index}", {})
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
    link, new_file = cluster.directory / "latest.csv", write_file(cluster, "tuesday", 1)
    link.symlink_to(write_file(cluster, "monday", 2))

    def move_link():
        link.unlink()
        link.symlink_to(new_file)

    proxy_url = start_http_proxy(
        BASE_PORT + 94,
        url,
        lambda _, path: move_link() if "_mapping" in path and not CONTROL else None,
    )
    run_load(cluster, proxy_url, link, index)
    move_link()
    run_load(cluster, url, link, index)
    prices = collections.Counter(event["after"]["price"] for event in read_feed(url, index))
    return (
        f"the {ROW_COUNT} rows of the new target made {prices[1]} documents and events"
        if prices[1] > ROW_COUNT
        else None
    )


def main():
    checks = {
        "reverted-file": check_reverted_file,
        "stale-checkpoint": check_stale_checkpoint,
        "failed-refresh": check_failed_refresh,
        "moved-alias": check_moved_alias,
        "deleted-index": check_deleted_index,
        "moved-symlink": check_moved_symlink,
    }
    failed_names = []
    with Cluster(3, memory="3gb", cores=3) as cluster:
        for name, check in checks.items():
            violation = check(cluster, cluster.urls[0], name)
            print(f"{name}: {violation or 'OK'}")
            if violation:
                failed_names.append(name)
    return ", ".join(failed_names) or None


run_reproduction(main)
