# Sourced by the launchers. The start cache is the JVM's ahead-of-time cache of Tallystick's classes. See journal/a-fast-start.md.
# It is code, so it lies only beside the jars, where whoever could change it could change them too.
# It must run on macOS's bash 3.2 as well.

# Sets $cache to the folder under $1 that belongs to $classpath and this JDK. The JVM might run a cache's classes in place of
# newer ones, so the folder's name covers the name, size and date of every jar.
name_cache() {
    local files
    IFS=: read -r -a files <<<"$JAVA_HOME/lib/modules:$classpath"
    cache=$({ stat -Lc '%n %s %.9Y' "${files[@]}" || stat -Lf '%N %z %Fm' "${files[@]}" || true; } 2>/dev/null | tr -d ., | cksum)
    cache=$1/${cache// /-}
}

# A heap of 32 GiB has wider pointers, and so needs a cache of its own. By default a node's heap is 60% of the memory.
is_machine_large() {
    (($(memory_gib) >= 53))
}

has_large_heap() {
    if [[ ${TALLY_JAVA_OPTS:-} = *-Xmx* ]]; then
        [[ $TALLY_JAVA_OPTS =~ -Xmx([0-9]+)[gG] ]] && ((BASH_REMATCH[1] >= 32))
    else
        [ "$1" = node ] && is_machine_large
    fi
}

# If $cache is complete, this changes $classpath and adds to $options for the command $1. A JVM that cannot use the cache starts
# without it, and says nothing.
use_cache() {
    local file=$cache/classes.aot rivals="-Xshare|AOT|SharedArchive|ArchiveClasses" # Java refuses any of these beside a cache.
    ! has_large_heap "${1:-}" || file=$cache/large-heap.aot
    [[ -r $cache/classpath && -r $file && ! "${TALLY_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-}" =~ $rivals ]] || return 0
    IFS= read -r classpath <"$cache/classpath"
    options+=("-XX:AOTCache=$file" -XX:+UseCompactObjectHeaders '-Xlog:aot*=off,cds*=off')
    options+=("-Djava.library.path=$cache" -Dcom.amazon.corretto.crypto.provider.useExternalLib=true)
    # The rehearsal uses only the quick compiler. Replaying its profiles would keep hot methods from the optimizing one for good.
    options+=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining)
}

# Takes $cache for this process to fill, and deletes the outdated ones. It fails if another has taken it.
claim_cache() {
    local other
    mkdir -p "${cache%/*}" && mkdir "$cache" || return 1
    for other in "${cache%/*}"/*; do
        [ "$other" = "$cache" ] || rm -rf "$other"
    done
}

# Java is run through the command given, if any.
fill_cache() {
    "$@" "$JAVA_HOME/bin/java" -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$classpath" \
        org.tallystick.cli.cache.StartCache "$cache" "$(is_machine_large && echo true)" </dev/null >>"$cache/log" 2>&1
}

# `tally cache`
cache_command() {
    if [ $# -gt 1 ]; then
        echo "Usage: tally cache"
        echo "Make the cache with which nodes, gateways and commands start faster. Run it again after an update of Tallystick or Java."
        [[ $2 = -h || $2 = --help ]] && exit 0 || exit 2
    fi
    if [[ ! -r $cache/classpath || ! -r $cache/classes.aot ]]; then
        echo "Making the start cache, on a throwaway exchange on loopback. This takes about half a minute." >&2
        # The node's own user must be able to read it.
        umask 022
        if ! { rm -rf "$cache" && claim_cache; }; then
            echo "tally: No cache was made. Run this as the user who installed Tallystick. All works without it, but starts more slowly." >&2
            exit 1
        elif ! fill_cache; then
            echo "tally: No cache was made, and $cache/log says why. All works without it, but starts more slowly." >&2
            exit 1
        fi
    fi
    echo "The start cache is in $cache."
    exit 0
}
