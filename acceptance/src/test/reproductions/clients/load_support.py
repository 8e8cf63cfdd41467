"""Creates indices with a consumer, and runs loads whose output is printed."""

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


def run_load_with_decision(decision, *arguments, **options):
    """Repeats a load with --uncertain-rows=decision if it stops and asks for that option."""
    exit_code, output = clients_support.run_load(*arguments, **options)
    print(output.strip())
    if exit_code == 1 and f"--uncertain-rows {decision}" in output:
        return run_load(*arguments, f"--uncertain-rows={decision}", **options)
    return exit_code
