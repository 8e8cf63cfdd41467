"""Creates indices with a consumer, and runs loads whose output is printed."""

import re

import clients_support

from cluster import send_checked


def create_index(url, index, **definition):
    """Creates index, and a consumer of the same name."""
    send_checked(
        url,
        "PUT",
        f"/{index}",
        {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, **definition},
    )
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index})


def run_load(*arguments, **options):
    """Like clients_support.run_load, but prints the output and returns only the exit code."""
    exit_code, output = clients_support.run_load(*arguments, **options)
    print(f"load exited with {exit_code}: {output.strip()[-400:]}")
    return exit_code


def load_new_rows(cluster, url, file, index, *options, **keywords):
    """Runs a load, and follows the advice of its refusals: it adds --append, and then loads the
    file of the rows that repeat no document. Returns 0 if all rows repeat, or else the exit code.
    """
    exit_code, output = clients_support.run_load(cluster, url, file, index, *options, **keywords)
    print(f"load exited with {exit_code}: {output.strip()[-600:]}")
    if exit_code != 1:
        return exit_code
    if "Pass --append" in output and "--append" not in options:
        return load_new_rows(cluster, url, file, index, *options, "--append", **keywords)
    if advice := re.search(r"To add only the other rows, load \[(.*)] instead", output):
        if "options and --allow-duplicates" in output:
            options = (*options, "--allow-duplicates")
        return run_load(cluster, url, advice[1], index, *options, **keywords)
    return 0 if re.search(r"(?<![\d,])([\d,]+) of \1 rows repeat", output) else exit_code
