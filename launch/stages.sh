# Sourced by `check` and `.ci/run`. Runs stages side by side, and prints each one's output whole.

# Builds that run side by side may fetch the same library. Each then writes a file of its own.
export MAVEN_OPTS="${MAVEN_OPTS:-} -Daether.connector.resumeDownloads=false"
# A build ends before the optimizing compiler has paid for itself.
MAVEN_OPTS+=" -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:+UseParallelGC -XX:ParallelGCThreads=4"

stage_logs=$(mktemp -d)
trap 'rm -rf "$stage_logs"' EXIT

# stage NAME COMMAND...: starts COMMAND in the background, once there are three cores for it.
stage() {
  local name=$1 cores
  shift
  cores=$(getconf _NPROCESSORS_ONLN)
  while (($(jobs -rp | wc -l) > cores / 3)); do sleep 1; done
  touch "$stage_logs/$name.unfinished"
  (
    TIMEFORMAT='%0R s, with %0U + %0S s of CPU'
    # Not in a condition, where `set -e` would be off inside a function.
    set +e
    { time { (set -e; "$@") </dev/null >"$stage_logs/$name.log" 2>&1; }; } 2>"$stage_logs/$name.time"
    code=$?
    ((code != 0)) || rm "$stage_logs/$name.unfinished"
    until mkdir "$stage_logs/printing" 2>/dev/null; do sleep 0.1; done
    cat "$stage_logs/$name.log"
    printf '\n==== %s: exit %d after %s\n' "$name" "$code" "$(<"$stage_logs/$name.time")"
    rmdir "$stage_logs/printing"
  ) &
}

# Waits for every stage, and fails with the names of those that failed.
await_stages() {
  wait
  local failed name
  failed=$(ls "$stage_logs" | sed -n 's/\.unfinished$//p' | xargs)
  [ -n "$failed" ] || return 0
  # A long log is often seen only by its end, so that names each failed test again.
  for name in $failed; do
    grep -aE -A8 '<<< (FAILURE|ERROR)!$|^ *✖ [^#]*ms\)$' "$stage_logs/$name.log" | cut -c1-200 | tail -n 100 || true
  done
  echo "error: These stages failed: $failed" >&2
  return 1
}
