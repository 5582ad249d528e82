# Sourced by each level's script "make", with its arguments. ../README.md says what each sample holds.
#
# Everything runs three years in the past, so that a test which passes today does not depend on the samples being young.
set -euo pipefail
level=$(cd "$(dirname "$0")" && pwd) old=$(cd "$1" && pwd) work=$(mktemp -d)
classpath=$work/classes:$(ls "$old"/cli/target/tallystick-cli-*.jar | head -n 1):$(cat "$old/cli/target/runtime.classpath")
"$JAVA_HOME/bin/javac" -proc:none -cp "$classpath" -d "$work/classes" "$level"/../maker/*.java
java=(env LD_PRELOAD="$2" FAKETIME=-3y FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 "$JAVA_HOME/bin/java" -Xmx512m
    -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$classpath")
members=(customs north-port south-port shipping-line)
export TALLY_PROFILE=client.profile
trap 'stop KILL; rm -rf "$work"' EXIT

tally() { "${java[@]}" org.tallystick.cli.Tally "$@"; }
signed_by() { tally "${@:2}" --authority "$1/authority.key" --roster roster.json; }

await() {
    for _ in $(seq 240); do
        ! "$@" >/dev/null 2>&1 || return 0
        sleep 1
    done
    echo "This never succeeded: $*" >&2
    return 1
}

start() {
    for config in */node.json; do
        "${java[@]}" SampleNode "$config" >"${config%.json}.log" 2>&1 &
    done
    for config in */node.json; do
        await grep -q 'This node is current' "${config%.json}.log"
    done
}

stop() {
    jobs -rp | xargs -r kill "-${1:-TERM}"
    wait
}

copy() { cp -a "$work/$1" "$work/$2" && cd "$work/$2"; }

decide() {
    signed_by customs propose "$@"
    number=$(tally proposal list | tail -n 1 | cut -d ' ' -f 1)
    signed_by north-port proposal approve "$number"
    signed_by south-port proposal approve "$number"
}

# Publishes "release FIRST" to "release LAST" under the named ID 7, so that number, offset and sequence number agree.
release() { seq -f 'release %g' "$2" "$3" | tally publish "$1" --partition 0 --instance 7 "${@:4}"; }

# Enough to push all that came before from the journal into the archive.
fill() { for _ in 1 2 3; do head -c 50000 /dev/zero | tally publish "$1" --partition 1 --whole; done; }

# Runs a Kafka program against a gateway with that profile, which then gets that signal.
through_gateway() {
    "${java[@]}" org.tallystick.cli.Tally gateway --port 0 --profile "$1" >gateway.log 2>&1 &
    await grep -q '^ready' gateway.log
    "${java[@]}" "$3" "$(sed -n 's/^ready: bootstrap.servers=//p' gateway.log)" "${@:4}"
    kill "-$2" $! && wait $! || true
    rm gateway.log
}

# The app's group "readers" reads that many notices, and its Kafka group commits that offset.
save_positions() {
    tally subscribe customs.notices --from-beginning --group readers --max "$2" --profile "$1"
    through_gateway "$1" TERM CommitOffset "$3" >/dev/null
}

found() {
    mkdir "$work/$1" && cd "$work/$1"
    "${java[@]}" Found "$2"
    start
    tally topic create customs.releases --partitions 2 --spread "$2" --retention unlimited
    release customs.releases 0 4 --receipts receipts
    fill customs.releases
    release customs.releases 5 9 --receipts receipts
    tally export customs.releases --partition 0 --out releases.export
}

make_clean() {
    found clean 1
    tally topic create customs.notices --retention unlimited
    seq -f 'notice %g' 0 9 | tally publish customs.notices
    save_positions client.profile 4 7
    save_positions twice-1.profile 2 3
    save_positions twice-2.profile 6 8
    signed_by customs propose retention customs.registers unlimited
    signed_by customs propose limit topics 77
    tally proposal verify --out governance.history
    echo sesame >passphrase
    cp client.profile encrypted.profile
    TALLY_NEW_PASSPHRASE_FILE=passphrase tally keys encrypt encrypted.profile
    stop
}

# The samples that level 2 was the first to have.
make_apps_and_cold() {
    copy clean apps
    start
    for member in "${members[@]}"; do
        signed_by "$member" keys announce
        signed_by "$member" credential issue desk --out "$member.profile"
    done
    tally topic create customs.sealed --encrypted --readers customs,north-port --retention unlimited --profile customs.profile
    release customs.sealed 0 4 --profile customs.profile
    signed_by customs topic readers customs.sealed customs,south-port
    release customs.sealed 5 9 --profile customs.profile
    tally receipt customs.sealed --offset 7 --out sealed.receipt --profile customs.profile
    tally open sealed.receipt --out opened.receipt --profile customs.profile

    tally topic create customs.grown --partitions 2 --retention unlimited
    order() { seq -f "order $1-%g" "$2" "$3" | tally publish customs.grown --partition "$1"; }
    order 0 0 2
    order 1 0 2
    tally subscribe customs.grown --group sharers --share --from-beginning --max 6
    tally topic grow customs.grown --partitions 3
    order 0 3 3
    order 2 0 1

    tally topic create customs.runs --retention unlimited
    through_gateway client.profile KILL NumberedBatches >producer.ids
    stop

    copy clean cold
    for member in "${members[@]}"; do
        mkdir "$member/cold"
        (umask 077 && openssl rand -hex 32 >"$member/cold.key")
        sed -i 's/"keys" :/"cold" : {"folder" : "cold", "seal" : "cold.key", "keepSeconds" : 2, "uploadSeconds" : 1, "segmentKib" : 16},\n  &/' "$member/node.json"
    done
    start
    tally topic create customs.archive --partitions 2 --retention unlimited
    for first in 0 1000 2000; do release customs.archive $first $((first + 999)); done
    has_left_the_disks() { fill customs.archive && ! grep -rqa 'release 1500' ./*/data; }
    await has_left_the_disks
    stop
}

# The samples that level 3 was the first to have.
make_proofs_and_loss() {
    # A checkpoint comes at least once a minute. Exports and anchors then hold some.
    copy clean proofs
    start
    for member in "${members[@]}"; do
        signed_by "$member" keys announce
        signed_by "$member" credential issue desk --out "$member.profile"
    done
    tally topic create customs.keyed --partitions 4 --encrypted --readers customs,north-port --retention unlimited --profile customs.profile
    for key in $(seq 0 7); do echo "keyed $key" | tally publish customs.keyed --key "key $key" --profile customs.profile; done
    tally topic create customs.grouped --partitions 2 --retention unlimited
    release customs.grouped 0 9
    through_gateway client.profile KILL GroupMember customs.grouped 6
    tally topic create customs.aged --retention 10000d
    release customs.aged 0 4
    sleep 70
    release customs.aged 5 9
    release customs.releases 10 14
    tally export customs.aged --out aged.export
    tally export customs.releases --partition 0 --out checkpoints.export
    cp receipts/customs.releases-0-2.receipt anchored.receipt
    tally anchor anchored.receipt
    stop

    # The backups lack "release 10" to "release 14". Other messages then take their offsets.
    copy clean loss
    for member in "${members[@]}"; do cp -a "$member/data" "$member/backup"; done
    start
    release customs.releases 10 14
    stop
    for member in "${members[@]}"; do rm -r "$member/data" && mv "$member/backup" "$member/data"; done
    for member in "${members[@]}"; do tally recover report "$member/node.json" recovery --number 1; done
    for member in "${members[@]}"; do tally recover supply "$member/node.json" recovery; done
    for member in "${members[@]}"; do signed_by "$member" recover sign recovery; done
    for member in "${members[@]}"; do tally recover enact "$member/node.json" recovery; done
    start
    await tally status
    seq -f 'later %g' 10 14 | tally publish customs.releases --partition 0
    through_gateway client.profile TERM CommitOffset 12 >/dev/null
    signed_by customs recover record recovery
    stop
}

# The samples that every level has besides "clean".
make_the_usual() {
    copy clean mid-vote
    start
    touch deaf
    ! release customs.releases 10 10 --timeout 3
    ! tally topic create customs.locked --retention unlimited --timeout 3
    for member in "${members[@]}"; do await grep -q 'Dropped a commit' "$member/node.log"; done
    stop KILL
    rm deaf

    copy clean trimmed
    start
    tally topic create customs.brief --partitions 2 --retention 5s
    release customs.brief 0 4
    is_trimmed() { ! tally receipt customs.brief --offset 4 --out "$work/classes/$RANDOM$RANDOM.receipt"; }
    await is_trimmed
    signed_by customs propose retention customs.brief unlimited
    release customs.brief 5 9
    fill customs.brief
    stop

    # A changed node's addresses are signed, so no test can move them. It gets a loopback address that nothing else uses.
    copy clean key-change
    tally keys node --out shipping-line/next.key --peer-address 127.116.97.1:17100 --client-address 127.116.97.1:17200
    sed -i 's/"keys" :/"nextKeys" : "next.key",\n  &/' shipping-line/node.json
    start
    decide node shipping-line/next.pub --member shipping-line
    tally roster enact "$number"
    tally roster status --wait 120
    cp roster.json founding-roster.json
    tally roster update roster.json
    tally receipt customs.releases --offset 9 --out receipts/after-the-change.receipt
    await tally status
    stop

    copy clean recovery-signed
    rm -r south-port/data shipping-line/data
    for member in "${members[@]}"; do tally recover report "$member/node.json" recovery --number 1; done
    for member in "${members[@]}"; do tally recover supply "$member/node.json" recovery; done
    for member in "${members[@]}"; do signed_by "$member" recover sign recovery; done

    copy recovery-signed recovery
    for member in "${members[@]}"; do tally recover enact "$member/node.json" recovery; done
    start
    fill customs.releases
    await tally status
    stop

    copy recovery recovery-recorded
    start
    signed_by customs recover record recovery
    stop

    found two-groups 2
    stop

    mkdir "$work/vectors" && cd "$work/vectors"
    cp -r "$old"/docs/vectors/* . && rm README.md
}

pack() {
    cd "$work"
    tar --owner 0 --group 0 --sort name --exclude classes --exclude node.log --exclude 'LOG*' -c -- * | xz -9 >"$level/samples.tar.xz"
}
