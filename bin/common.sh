# Finds the tools that the scripts in bin/ need. Sourced with project_directory set.

readonly required_java_release=25

is_suitable_jdk() {
  local release
  release=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null) || return 1
  [ -x "$1/bin/java" ] && [ "${release:-0}" -ge "$required_java_release" ]
}

# Exports JAVA_HOME: its current value, the JDK on the PATH, or one in the usual directories.
find_jdk() {
  local path_jdk="" candidate
  if command -v java >/dev/null; then
    path_jdk=$(dirname "$(dirname "$(realpath "$(command -v java)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_jdk" /usr/lib/jvm/* /usr/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [ -n "$candidate" ] && is_suitable_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Cohash needs JDK $required_java_release or later, and found none." >&2
  echo "Install one (apt install openjdk-25-jdk, dnf install java-25-openjdk-devel or" >&2
  echo "brew install --cask temurin@25), or set JAVA_HOME." >&2
  exit 1
}

# Prints the directory of the jars, in a checkout or in an unpacked archive.
get_library_directory() {
  if [ -f "$project_directory/pom.xml" ]; then
    echo "$project_directory/bench/target/lib"
  else
    echo "$project_directory/lib"
  fi
}

# The JVM itself rejects a cache of another JDK, class path or object layout, but not of changed jars.
has_current_aot_cache() {
  local cache=$library_directory/default.aot
  [ -f "$cache" ] && [ -z "$(find -L "$library_directory" -name '*.jar' -cnewer "$cache" -print -quit)" ]
}

run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "Building Cohash needs Maven 3.8 or later (apt install maven, or brew install maven)." >&2
    exit 1
  fi
  (cd "$project_directory" && mvn --batch-mode --no-transfer-progress "$@")
}
