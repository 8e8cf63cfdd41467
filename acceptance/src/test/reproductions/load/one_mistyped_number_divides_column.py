"""C8, C14: one mistyped number divides the 1,000 other values of its column by 1,000.

The check for rare proofs covers only a typing error that multiplies the others (connectors-20).
Here "12,50" among prices such as "12,000", or 45.00 among mileages such as 45.500, lacks a digit.
--control writes that digit, for which the load stops at the ambiguous values.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

LAST_DIGIT = "0" if CONTROL else ""
NUMBERS = [12_000 + 50 * i for i in range(1000)]
FILES = {
    "prices": "sku,value\n"
    + "".join(f'L{number},"{number:,}"\n' for number in NUMBERS)
    + f'X,"12,50{LAST_DIGIT}"\n',
    "mileages": "sku;value;price\n"
    + "".join(f"L{number};{number // 1000}.{number % 1000:03};9,50\n" for number in NUMBERS)
    + f"X;45.00{LAST_DIGIT};9,50\n",
}


def main():
    with start_single_node() as cluster:
        url, violations = cluster.urls[0], []
        for index, text in FILES.items():
            create_index(url, index)
            file = write_file(cluster, f"{index}.csv", text)
            exit_code, _ = run_load(cluster, file, index, "--id-field", "sku")
            source = get_source(url, index, "L12500")
            if source and source["value"] != 12500:
                violations.append(f"{index}: exit code {exit_code}, 12500 is {source['value']}")
        return "; ".join(violations) or None


run_reproduction(main)
