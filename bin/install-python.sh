# shellcheck shell=bash
# Sourced by bin/test and bin/reproduce. Installs Python and its tools in $python_directory.

tools_directory=$PWD/.tools
# Debian 12 has no package of the OpenSearch client for Python, or of ruff.
python_directory=$tools_directory/python
if [[ ! -x $python_directory/bin/pytest ]] && command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$python_directory" \
    --override-channels --channel conda-forge opensearch-py=2.5.0 mypy=1.20.0 ruff=0.16.9 \
    pytest=9.1.1 pytest-xdist=3.8.0
fi
