#!/usr/bin/env bash
# Wraps bin/cellfleet for one scenario. It runs from a copy in that scenario's output directory.
set -euo pipefail

directory=$(dirname "$0")
# MinIO requires at least eight characters.
export AWS_SECRET_ACCESS_KEY=testsecret
if [[ $* =~ --node-id=(node[0-9]+) ]]; then
  node_id=${BASH_REMATCH[1]}
  echo $$ >"$directory/$node_id.pid"
  export LD_PRELOAD=$directory/preload.so
  export FAULT_CLOCK_FILE=$directory/$node_id.clock
  if [[ -f $directory/endpoint ]]; then
    set -- "${@/#--endpoint=*/--endpoint=$(<"$directory/endpoint")}"
  fi
else
  export JAVA_OPTS="-Xmx1g -XX:MaxDirectMemorySize=12g"
fi
if [[ -L $directory/previous-cellfleet && " $* " == *" --app-version=v1 "* ]]; then
  exec "$directory/previous-cellfleet" "$@"
fi
exec "$directory/cellfleet" "$@"
