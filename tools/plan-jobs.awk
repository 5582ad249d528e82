# Turns the list of tools/run-tests into jobs, and prints each after the seconds that it is expected to take.
# The first `quick` lines are the classes of ./check. `times` names the recorded times, and `width` jobs will run at once.
#
# Quick classes of one module share a JVM, so that the JIT compiles the same code only once. The wider the run, the smaller
# the shares, so that none is left to run alone at the end. A class with no recorded time may be long, so it runs by itself.
BEGIN {
    while ((getline < times) > 0) recorded[$1] = $2
    share_seconds = 600 / width < 25 ? 25 : 600 / width
}

{
    name = module = $1
    sub("/src/test/java/.*", "", module)
    if (sub(/\.java$/, "", name)) sub(".*/", "", name)
    is_one_test = split($1, parts, ":") == 2
    if (is_one_test) name = name "#" parts[1]
    seconds = (name in recorded) ? recorded[name] : NR <= quick ? 20 : is_one_test ? 60 : 150

    if (NR > quick || module == "testing/acceptance" || (width > 1 && (!(name in recorded) || seconds >= share_seconds))) {
        print seconds, $0
        next
    }
    if (module != shared_module || (width > 1 && shared_seconds + seconds > share_seconds)) end_share()
    shared_module = module
    shared_seconds += seconds
    shared_classes = shared_classes " " $0
}

END { end_share() }

function end_share() {
    if (shared_classes != "") print shared_seconds shared_classes
    shared_seconds = 0
    shared_classes = ""
}
