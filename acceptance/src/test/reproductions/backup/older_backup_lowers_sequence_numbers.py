"""O5, F3: _seq_no falls if an older backup is restored after the backup of a restored index.

The control restores the newer backup again instead of the older one.
"""

from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url
        older, newer = deployment.directory / "older", deployment.directory / "newer"
        sequences = []

        def write_document():
            sequences.append(
                call_checked(url, "PUT", "/listings/_doc/L1", {"price": len(sequences)})["_seq_no"]
            )

        def replace_index(backup):
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", backup, "--url", url)
            write_document()

        write_document()
        run_checked("backup", older, "--url", url)
        replace_index(older)
        run_checked("backup", newer, "--url", url)
        replace_index(newer)
        replace_index(newer if CONTROL else older)
        if sequences != sorted(set(sequences)):
            return (
                f"successive writes of one document have _seq_no {sequences}, expected rising "
                "values"
            )


run_reproduction(main)
