"""C8, C14: a row with an unquoted delimiter is loaded shifted if its last column is empty.

The price 1,200 and the title "Table, oak" lack their quotes. The optional last column of both rows
is empty. --control fills that column, so that the load rejects the rows.
"""

from connectors_support import create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

NOTE = "5" if CONTROL else ""
FILES = {
    "prices": f"sku,price,discount\nA,20,2\nB,1,200,{NOTE}\nC,30,\n",
    "titles": f"sku,title,city,note\nA,Lamp,Paris,new\nB,Table, oak,Berlin,{NOTE}\nC,Sofa,Rome,\n",
}


def main():
    with start_single_node() as cluster:
        url, violations = cluster.urls[0], []
        for index, text in FILES.items():
            create_index(url, index)
            file = write_file(cluster, f"{index}.csv", text)
            exit_code, _ = run_load(cluster, file, index, "--id-field", "sku")
            if source := get_source(url, index, "B"):
                violations.append(f"exit code {exit_code}, and the shifted document {source}")
        return "; ".join(violations) or None


run_reproduction(main)
