# shellcheck shell=bash
# Waits until the URL $1 answers. After 60 s, prints the logs in $log_directory and exits.
wait_until_ready() {
  if ! curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$1"; then
    # shellcheck disable=SC2154 # The caller sets it.
    tail "$log_directory"/*.log >&2
    echo "${0##*/}: $1 is not ready after 60 s" >&2
    exit 1
  fi
}
