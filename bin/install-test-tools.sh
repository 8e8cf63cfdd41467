# shellcheck shell=bash
# Sourced by bin/test. Installs the Debian packages of the programs that the tests need and that
# are not on PATH.

tools_directory=$PWD/.tools
export PATH=$PATH:$tools_directory/usr/bin

packages=()
command -v mvn >/dev/null || packages+=(maven)
command -v shellcheck >/dev/null || packages+=(shellcheck)
command -v npm >/dev/null || packages+=(npm)
command -v systemd-analyze >/dev/null || packages+=(systemd)
command -v "${CHROMIUM:-chromium}" >/dev/null || packages+=(chromium fonts-dejavu-core)

# Installing the package of promtool would start a Prometheus server, so it is only extracted.
extracted_packages=()
command -v promtool >/dev/null || extracted_packages+=(prometheus)

if ((${#packages[@]} + ${#extracted_packages[@]} > 0)); then
  echo "The tests need these packages:" "${packages[@]}" "${extracted_packages[@]}" >&2
  if ! command -v apt-get >/dev/null; then
    echo "This system has no apt-get; install them with its package manager." >&2
    exit 1
  fi
  apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  ((EUID == 0)) || apt_command=(sudo "${apt_command[@]}")
  "${apt_command[@]}" update
  "${apt_command[@]}" install --yes --no-install-recommends "${packages[@]}"
  mkdir -p "$tools_directory"
  for package in "${extracted_packages[@]}"; do
    (cd "$tools_directory" && apt-get -qq download "$package" && dpkg --extract "$package"_*.deb .)
  done
fi
