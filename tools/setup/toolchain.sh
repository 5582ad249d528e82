# Sourced by ./tally, ./check and a release's launcher. Finds a JDK 25 and Maven. In a checkout, it downloads
# whichever is missing into .tools/. A release downloads nothing, and says how to get Java.
# It must run on macOS's bash 3.2 as well.

required_java=25
# A release only runs Java, so its launcher sets this to "java".
java_tool=${java_tool:-javac}
download=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd -P)/download

java_major_version() {
    sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null || true
}

# Java decodes its arguments by the locale. Without one, as under cron or in a bare container, it would lose all but ASCII.
prefer_utf8() {
    if [ "$(locale charmap 2>/dev/null)" = ANSI_X3.4-1968 ]; then
        { export LC_ALL=C.UTF-8; } 2>/dev/null
    fi
}

# For a command that ends within seconds, before the compilers and native Ed25519 would pay off. See journal/a-fast-start.md.
brief_options=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=4 -Dtallystick.portableSignatures=200)

# After those, for a command that may carry any amount. Only the optimizing compiler uses the processor's SHA-256 and AES.
bulk_options=(-XX:TieredStopAtLevel=4)

# For simulated runs, which touch so much code that compiling it is half of their first minutes. Only Linux knows the
# option for huge pages. See journal/cheaper-seeds.md.
simulator_options=(-XX:+UseParallelGC -XX:FreqInlineSize=120 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9
    -XX:+UseCompactObjectHeaders -XX:+IgnoreUnrecognizedVMOptions -XX:+UseTransparentHugePages -Xlog:pagesize=off)

# A node's options start it with 1,344 MiB of heap, and Java refuses a smaller -Xmx beside that. This adds to $options.
fit_small_heap() {
    local small='-Xmx(1[gG]|1?[0-9]{1,3}[mM])( |$)'
    if [[ ${TALLY_JAVA_OPTS:-} =~ $small && $TALLY_JAVA_OPTS != *-Xms* ]]; then
        options+=(-Xms128m -XX:NewSize=64m -XX:MaxNewSize=128m)
    fi
}

jdk_candidates() {
    echo "${JAVA_HOME:-}"
    if command -v "$java_tool" >/dev/null; then
        dirname "$(dirname "$(readlink -f "$(command -v "$java_tool")" 2>/dev/null || echo /)")"
    fi
    printf '%s\n' /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        /Library/Java/JavaVirtualMachines/*/Contents/Home \
        "${HOME:-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
        /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
        /usr/local/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
        "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/*
}

# Exports JAVA_HOME. TALLY_JAVA_HOME names the one JDK to consider. Without it, a checkout downloads a JDK 25 rather than
# use a later one, which the build's tools may not know yet.
find_jdk() {
    local candidate version later=""
    while IFS= read -r candidate; do
        [ -n "$candidate" ] && [ -x "$candidate/bin/$java_tool" ] || continue
        version=$(java_major_version "$candidate")
        if [ "${version:-0}" -eq "$required_java" ]; then
            export JAVA_HOME=$candidate
            return
        elif [ "${version:-0}" -gt "$required_java" ] && [ -z "$later" ]; then
            later=$candidate
        fi
    done <<<"${TALLY_JAVA_HOME:-$(jdk_candidates)}"
    if [ -z "${TALLY_JAVA_HOME:-}" ] && [ -x "$download" ]; then
        if candidate=$("$download" "jdk-$(uname -s)-$(uname -m)"); then
            [ ! -d "$candidate/Contents/Home" ] || candidate=$candidate/Contents/Home
            export JAVA_HOME=$candidate
            return
        fi
    elif [ -n "$later" ]; then
        export JAVA_HOME=$later
        return
    fi
    cat >&2 <<MESSAGE
Tallystick needs a JDK $required_java, and none was found${TALLY_JAVA_HOME:+ at TALLY_JAVA_HOME ($TALLY_JAVA_HOME)}. Your default Java can stay as it is.
Install one in any of these ways, then run this again:

  Debian, Ubuntu   sudo apt install openjdk-$required_java-jdk
  Fedora           sudo dnf install java-$required_java-openjdk-devel
  macOS            brew install --cask temurin@$required_java
  anywhere         unpack one from https://adoptium.net/temurin/releases/?version=$required_java
                   and set TALLY_JAVA_HOME to its folder
MESSAGE
    exit 1
}

maven_candidates() {
    printf '%s\n' "$(command -v mvn || true)" "${MAVEN_HOME:-}/bin/mvn" /opt/homebrew/bin/mvn \
        "${SDKMAN_DIR:-${HOME:-}/.sdkman}/candidates/maven/current/bin/mvn"
}

# Sets $maven. Call find_jdk first.
find_maven() {
    # Maven's own libraries would make the JDK print warnings that have nothing to do with this project.
    export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djansi.noreset=true ${MAVEN_OPTS:-}"
    while IFS= read -r maven; do
        if [ -x "$maven" ] && [[ $("$maven" -B --version </dev/null 2>&1) =~ Apache\ Maven\ (3\.([89]|[1-9][0-9])|[4-9]) ]]; then
            return
        fi
    done <<<"$(maven_candidates)"
    if maven=$("$download" maven)/bin/mvn; then
        return
    fi
    cat >&2 <<MESSAGE
Tallystick is built with Maven 3.8 or later, and none was found. Install it, then run this again:

  Debian, Ubuntu   sudo apt install maven
  Fedora           sudo dnf install maven
  macOS            brew install maven
  anywhere         unpack it from https://maven.apache.org/download.cgi and set MAVEN_HOME to its folder
MESSAGE
    exit 1
}

# A container may see all of its host's cores, and be allowed the time of only a few.
core_count() {
    local cores quota period
    cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
    read -r quota period <<<"$(cat /sys/fs/cgroup/cpu.max /sys/fs/cgroup/cpu/cpu.cfs_{quota,period}_us 2>/dev/null | tr '\n' ' ')"
    if [[ $quota =~ ^[0-9]+$ ]] && ((quota < cores * period)); then
        cores=$(((quota + period - 1) / period))
    fi
    echo "$cores"
}

# The machine's memory, or a container's share of it.
memory_gib() {
    {
        sysctl -n hw.memsize || echo $(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE)))
        cat /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes || true
    } 2>/dev/null | awk '/^[0-9]+$/ && (!least || $1 < least) { least = $1 } END { printf "%d\n", least / 2 ^ 30 }'
}

# Prints how many jobs can run at once, if each takes $1 percent of a core and $2 GiB. It is at least one.
jobs_that_fit() {
    local by_cores=$(($(core_count) * 100 / $1)) by_memory=$(($(memory_gib) / $2))
    local jobs=$((by_cores < by_memory ? by_cores : by_memory))
    echo $((jobs < 1 ? 1 : jobs))
}
