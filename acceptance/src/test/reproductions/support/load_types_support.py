"""Runs loads as a user does who follows their instructions about mappings."""

import json

import clients_support

from cluster import send_checked


def find_proposal(url, index, exit_code, output):
    """Returns the mappings that a refused load has printed, or None."""
    print(f"load exited with {exit_code}: {output.strip()[-600:]}")
    last_line = output.splitlines()[-1]
    if exit_code != 1 or not last_line.startswith('{"properties":'):
        return None
    send_checked(url, "POST", f"/{index}/_refresh")
    assert send_checked(url, "GET", f"/{index}/_count")["count"] == 0
    return last_line


def run_load_with_proposal(cluster, url, file, index, *options, **keywords):
    """Repeats a load with the mappings that it proposes, if any. Returns the last exit code."""
    arguments = [cluster, url, file, index, *options]
    exit_code, output = clients_support.run_load(*arguments, **keywords)
    if proposal := find_proposal(url, index, exit_code, output):
        mappings_file = cluster.directory / f"{index}-mappings.json"
        mappings_file.write_text(proposal)
        arguments.append(f"--mappings={mappings_file}")
        exit_code, output = clients_support.run_load(*arguments, **keywords)
        print(output.strip()[-400:])
    return exit_code


def apply_proposal(cluster, url, file, index, *options, **keywords):
    """Requires that the load is refused, and adds the mappings that it proposes to the index."""
    result = clients_support.run_load(cluster, url, file, index, *options, **keywords)
    proposal = find_proposal(url, index, *result)
    assert proposal, "the load proposed no mappings"
    send_checked(url, "PUT", f"/{index}/_mapping", json.loads(proposal))


def resume_or_restart(*arguments, **keywords):
    """Repeats a load with --restart if its mappings have changed. Returns the last exit code."""
    exit_code, output = clients_support.run_load(*arguments, **keywords)
    print(output.strip()[-400:])
    if exit_code == 1 and "have changed" in output and "--restart" in output:
        exit_code, output = clients_support.run_load(*arguments, "--restart", **keywords)
        print(output.strip()[-400:])
    return exit_code
