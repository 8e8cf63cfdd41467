"""clients-175: files that 0.4.0 loaded correctly are refused.

--control changes one value of each.
"""

from connectors_support import create_index, write_file
from load_release_support import run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        cases = {
            "description": (
                'sku;text\n1;"Good condition\nPickup only; no shipping"\n',
                "; no",
                " no",
            ),
            "address": ('sku,address\n1,"12 Main St\nSuite 4, Floor 2\nSalem, OR"\n', "4,", "4"),
            "warranty": ("sku,until\n1,31/01/30\n", "/30", "/29", "--date-format", "d/M/yy"),
            "tabs": ("sku\tprice\n1\t19,99\n2\t24,95\n", "24,95", "24,05"),
            "cars": (
                "sku;price;km\n1;12.500;45.000\n",
                "45.000",
                "450",
                "--decimal-separator",
                "comma",
            ),
            "dollars": (
                "sku,price\nx,999.99\n" + "".join(f'{n},"1,{n}"\n' for n in range(100, 120)),
                "999.99",
                '"1,999.99"',
            ),
        }
        refused_names = []
        for name, (text, trigger, replacement, *options) in cases.items():
            create_index(url, name)
            text = text.replace(trigger, replacement) if CONTROL else text
            file = write_file(cluster, f"{name}.csv", text)
            if run_load(cluster, file, name, "--id-field", "sku", *options)[0]:
                refused_names.append(name)
        return f"refused: {refused_names}" if refused_names else None


run_reproduction(main)
