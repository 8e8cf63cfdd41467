"""O1, O2: after an interrupted `restore --as`, every default `backup` fails, while health is green.

The control lets the restore finish.
"""

from operations_support import (
    Deployment,
    call_checked,
    finish_command,
    get_health,
    interrupt_restore,
    run_checked,
    run_command,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        node = deployment.form_cluster(1)[0]
        call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        write_documents(
            node.url, "listings", ((f"L{number}", {"price": number}) for number in range(20000))
        )
        run_checked("backup", deployment.directory / "first", "--url", node.url)
        restore = start_command(
            "restore",
            deployment.directory / "first",
            "--url",
            node.url,
            "--as",
            "scratch",
            "--threads",
            1,
        )
        if not CONTROL:
            interrupt_restore(restore, node.url, "scratch")
        finish_command(restore)
        exit_code, output = run_command(
            "backup", deployment.directory / "second", "--url", node.url
        )
        verification = run_command(
            "restore", deployment.directory / "second", "--verify-only", "--index", "listings"
        )
        if exit_code or verification[0]:
            health = get_health(node)
            return (
                f"backup exited with {exit_code}: {output.splitlines()[-1]}; verification of "
                "[listings] exited with "
                f"{verification[0]}; health is {health['status']}, problems "
                f"{health.get('problems')}"
            )


run_reproduction(main)
