# Runs the phases of bin/test and .ci/run side by side. Sourced with project_directory set.

core_count=$(getconf _NPROCESSORS_ONLN)
if command -v nproc >/dev/null; then
  core_count=$(nproc) # Unlike getconf, it respects the CPU affinity.
fi
memory_gib=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >> 30))

phase_directory=$project_directory/target/phases
phase_names=()
phase_pids=()

# Prints how many jobs of $1 cores and $2 GiB each fit this machine, and at least 1.
count_jobs() {
  local job_count=$((core_count / $1 < memory_gib / $2 ? core_count / $1 : memory_gib / $2))
  echo $((job_count > 1 ? job_count : 1))
}

# Runs the command ${@:2} as the phase $1, and prefixes its output with that name. The phase runs in
# the background on a machine with 16 cores and 48 GiB, and otherwise to its end.
start_phase() {
  local name=$1
  mkdir -p "$phase_directory"
  rm -f "$phase_directory/$name.result"
  (
    set +e
    SECONDS=0
    (
      set -e
      "${@:2}"
    ) </dev/null 2>&1 | tee "$phase_directory/$name.log" |
      while IFS= read -r line || [ -n "$line" ]; do printf '[%s] %s\n' "$name" "$line"; done
    exit_code=${PIPESTATUS[0]}
    times >"$phase_directory/$name.times"
    cpu_seconds=$(awk -F '[ms ]' 'END { print int(60 * ($1 + $4) + $2 + $5) }' "$phase_directory/$name.times")
    echo "$exit_code $SECONDS $cpu_seconds" >"$phase_directory/$name.result"
  ) &
  phase_names+=("$name")
  phase_pids+=($!)
  if ((core_count < 16 || memory_gib < 48)); then
    wait $!
  fi
}

wait_for_phases() {
  wait "${phase_pids[@]}" || true
}

# Waits for every phase, and prints the errors, test counts and time of each. Fails if one failed.
finish_phases() {
  local name line exit_code seconds cpu_seconds verdict summary="" status=0
  wait_for_phases
  echo
  for name in "${phase_names[@]}"; do
    local log=$phase_directory/$name.log
    read -r exit_code seconds cpu_seconds <"$phase_directory/$name.result"
    verdict=passed
    if [ "$exit_code" != 0 ]; then
      verdict="FAILED; see $log"
      status=1
      grep -aE '^(\[ERROR\] +[^ ]|failed: )' "$log" || tail -n 30 "$log"
    fi
    grep -aE -e '^\[(INFO|WARNING)\] Tests run: .*Skipped: [0-9]+$' -e '^regressions: ' \
      -e '^[a-z]+: [0-9]+ passed, ' "$log" || true
    summary+=$(printf '%-14s %5d s  %5d s of CPU  %s' "$name" "$seconds" "$cpu_seconds" "$verdict")$'\n'
    # The phases of a nested run, as those of bin/test.
    while read -r line; do summary+="  $line"$'\n'; done < <(grep -aE '^[a-z-]+ +[0-9]+ s  ' "$log")
  done
  printf '\n%s%-14s %5d s\n' "$summary" total "$SECONDS"
  return $status
}

# Runs Maven with the arguments ${@:2} in the build directory target/$1 of each module, emptied
# first. A module's tests also run if those of a module that it depends on have failed.
run_separate_build() {
  local log=$project_directory/target/$1-maven.log
  rm -rf "$project_directory"/*/target/"$1"
  export COHASH_JAVA=$JAVA_HOME/bin/java
  run_maven --fail-never --threads "$(count_jobs 4 8)" -Dcohash.buildDirectory="target/$1" \
    -Djvm="$project_directory/bin/java-in-namespace" "${@:2}" | tee "$log"
  # With --fail-never, the exit code is always 0.
  grep -qx '\[INFO\] BUILD SUCCESS' "$log"
}

# The same without the static checks. Then C2 costs Maven's own JVM more time than it saves. The
# test JVMs size their thread pools for at most 8 cores, since about ten of them share the machine.
run_quick_build() {
  local test_options="-XX:ActiveProcessorCount=$((core_count < 8 ? core_count : 8)) -XX:CICompilerCount=2"
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" run_separate_build "$1" -Dquick \
    -Dcohash.testJavaOptions="$test_options" "${@:2}"
}

# Runs the system tests that match the pattern $2 as the build $1. ${@:3} go to Maven.
run_system_tests() {
  run_quick_build "$1" --projects system-tests --also-make -Dtest="$2" \
    -Dsurefire.failIfNoSpecifiedTests=false "${@:3}" verify
}

# Maven 3.8 does not lock its local repository, so concurrent builds must not download the same
# file. Once for each state of the POMs, this runs a build that needs all the files that they share.
download_dependencies() {
  local stamp
  stamp=$HOME/.m2/repository/.cohash-$(cat "$project_directory"/{,*/}pom.xml | cksum | tr ' ' -)
  if [ ! -f "$stamp" ]; then
    mkdir -p "$phase_directory" "$(dirname "$stamp")"
    echo "Downloading the dependencies..."
    # The phases repeat and report a failure.
    if run_system_tests download ArchitectureTest >/dev/null; then
      touch "$stamp"
    fi
  fi
}
