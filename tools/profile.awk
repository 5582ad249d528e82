# Sums up the collapsed stacks of tools/profile, which cover 20 s at 100 samples a second.

# The first rule that fits a stack names its cause.
function cause(stack, leaf) {
    if (stack ~ /^\[C[12] Compiler/) return "compiling"
    if (stack ~ /^\[(GC Thread|G1 |VM Thread|Z[A-Z])/) return "collecting"
    if (stack ~ /Ed25519/) return "signatures"
    if (stack ~ /\/Sha256\.|\/TagKey/) return "hashes"
    if (stack ~ /SslEngine|SSLEngine/) return "TLS"
    if (stack ~ /epollWait|eventFdWrite|Unsafe\.(un)?park/) return "waking"
    if (stack ~ /netty\/channel\/unix\//) return "sockets"
    if (stack ~ /\/FileDisk|org\/rocksdb/) return "files"
    if (stack ~ /tallystick\/(bench|checker)\//) return "generator"
    return leaf ~ /_\[[01]\]$/ ? "unoptimized-Java" : "Java"
}

function print_shares(title, counts, most,    name, best, line) {
    for (; most > 0; most--) {
        best = ""
        for (name in counts) if (best == "" || counts[name] > counts[best]) best = name
        if (best == "") break
        line = line sprintf(" %s %.1f", best, 100 * counts[best] / total)
        delete counts[best]
    }
    print "  % by " title ":" line
}

{
    samples = $NF; sub(/ [0-9]+$/, ""); depth = split($0, frames, ";")
    thread = frames[1]; sub(/ tid=.*/, "", thread); gsub(/^\[|[-#0-9]+$/, "", thread); gsub(/ /, "-", thread)
    ours = ""
    for (i = depth; i > 1 && ours == ""; i--) if (frames[i] ~ /^org\/tallystick/) ours = frames[i]
    sub(/.*\//, "", ours); sub(/[.$].*/, "", ours)
    why = cause($0, frames[depth])
    total += samples; threads[thread] += samples; causes[why] += samples
    if (ours != "" && why ~ /Java/) classes[ours] += samples
}

END {
    printf "The %s took %.2f cores.\n", side, total / 2000
    print_shares("thread", threads, 10); print_shares("cause", causes, 11); print_shares("class, in Java", classes, 12)
}
