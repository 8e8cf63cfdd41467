r"""C8, lead L10: load guesses a list, a century and an escape style, and exits with 0.

The size lists 10,20 and 30,40 become numbers, a birth in 45 is in 2045, and PostgreSQL's \n stays a
backslash and a letter. --control writes each value without ambiguity.
"""

from connectors_support import get_source, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
# The file, its unambiguous form, the options, and the acceptable values.
CASES = {
    "sizes": ('id,v\nA,"10,20"\nB,"30,40"\n', 'id,v\nA,"10, 20"\n', (), ["10,20", "10, 20"]),
    "births": (
        "id,v\nA,8/5/45\n",
        "id,v\nA,1945-05-08\n",
        ("--date-format", "v=d/M/yy"),
        ["1945-05-08"],
    ),
    "notes": ("id\tv\nA\tone\\ntwo\nB\t\\N\n", 'id,v\nA,"one\ntwo"\n', (), ["one\ntwo"]),
}


def main():
    violations = []
    with start_single_node() as cluster:
        for index, (text, control_text, options, expected_values) in CASES.items():
            file = write_file(cluster, f"{index}.csv", control_text if CONTROL else text)
            exit_code, output = run_load(cluster, file, index, "--id-field", "id", *options)
            source = get_source(cluster.urls[0], index, "A")
            if source and source["v"] not in expected_values and "Warning" not in output:
                violations.append(f"{index}: exit code {exit_code}, and stored {source['v']!r}")
    return join_failures(violations)


run_reproduction(main)
