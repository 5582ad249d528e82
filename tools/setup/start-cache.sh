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

# If $cache is complete, this changes $classpath and adds to $options. A JVM that cannot use it starts without it, and says nothing.
use_cache() {
    local rivals="-Xshare|AOT|Shared|ArchiveClasses" # Java refuses to start with any of these beside a cache.
    [[ -r $cache/classpath && -r $cache/classes.aot && ! "${TALLY_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-}" =~ $rivals ]] || return 0
    IFS= read -r classpath <"$cache/classpath"
    options+=("-XX:AOTCache=$cache/classes.aot" -XX:+UseCompactObjectHeaders '-Xlog:aot*=off,cds*=off')
}

# Takes $cache for this process to fill, and deletes the outdated ones. It fails if another has taken it.
claim_cache() {
    local other
    mkdir -p "${cache%/*}" && mkdir "$cache" || return 1
    for other in "${cache%/*}"/*; do
        [ "$other" = "$cache" ] || rm -rf "$other"
    done
}

fill_cache() {
    "$JAVA_HOME/bin/java" -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$classpath" \
        org.tallystick.cli.cache.StartCache "$cache" </dev/null >>"$cache/log" 2>&1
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
