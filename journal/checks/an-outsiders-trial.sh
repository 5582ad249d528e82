#!/usr/bin/env bash
# A newcomer's trial of deploy.md, guests.md and disputes.md on four real nodes, from a release outside the checkout.
#
#   trial.sh RELEASE.tar.gz EMPTY_FOLDER [FIRST_PORT]
#
# Each line of the result begins with `ok` or `WRONG`. All output is in FOLDER/log. It takes about a quarter of an hour, mostly for the retention.
release=$(realpath "$1") port=${3:-23100}
mkdir -p "$2" && cd "$2" && top=$PWD && tar -xzf "$release" || exit 2
mkdir uncached && tar -C uncached -xzf "$release"
export PATH="$top/tallystick/bin:$PATH" TALLY_JAVA_OPTS=-Xmx512m
members=(customs north-port first-bank insurer) nodes=()
trap 'kill "${nodes[@]}"; wait' EXIT

# expect EXIT_CODE PATTERN COMMAND...
expect() {
    local want=$1 pattern=$2 began=$EPOCHREALTIME out code verdict=ok
    shift 2
    out=$("$@" 2>&1)
    code=$?
    [ $code = "$want" ] && grep -Eq -- "$pattern" <<<"$out" || verdict=WRONG
    printf '%-5s %s %5.1fs exit %s  %s\n' $verdict "$(date +%T)" "$(awk "BEGIN {print $EPOCHREALTIME - $began}")" $code "$*" | tee -a "$top/log"
    cut -c1-400 <<<"$out" | head -n 60 >>"$top/log"
    [ $verdict = ok ] || cut -c1-400 <<<"$out" | tail -n 8
    last=$out
}
run() { expect 0 '' "$@"; }
office=(--authority authority.key --roster roster.json)

# The ticks of this script's cores so far: the busy ones, and all.
ticks() {
    awk -v cores=" $(python3 -c 'import os; print(*os.sched_getaffinity(0))') " \
        '/^cpu[0-9]/ && index(cores, " " substr($1, 4) " ") {busy += $2 + $3 + $4 + $7 + $8 + $9; idle += $5 + $6} END {print busy, busy + idle}' /proc/stat
}
# watched COMMAND... also says how busy the cores were, and how much of that was the command's own.
watched() {
    local before=$(ticks) TIMEFORMAT='      own CPU %U + %S s'
    time "$@"
    awk '{printf "      cores %.0f%% busy, load %s\n", 100 * ($3 - $1) / ($4 - $2), $5}' <<<"$before $(ticks) $(</proc/loadavg)"
}

echo "== the start cache, and the JavaScript package"
run tally cache
export npm_config_offline=true npm_config_audit=false npm_config_update_notifier=false
mkdir auditor && (cd auditor && echo '{}' >package.json && run npm install "$top/tallystick/clients/verifier-js/tallystick-verifier.tgz")

echo "== deploy.md: found an exchange of two groups"
for i in 0 1 2 3; do
    m=${members[i]}
    mkdir -p "$m" && (
        cd "$m"
        run tally keys node --peer-address 127.0.0.1:$((port + 20 * i)) --client-address 127.0.0.1:$((port + 20 * i + 10)) --groups 0-1
        run tally keys authority
        run tally roster member "$m" keys.pub --authority authority.key --out "../$m.member"
    ) &
done
wait
run tally roster assemble tidewater ./*.member --disk 64GiB --out draft.json
run tally roster inspect draft.json --mine customs.member
fingerprint=$(grep -i -A1 fingerprint <<<"$last" | grep -Eo '([0-9a-f]{4,}[ -]?){4,}|[0-9a-f]{32,}' | tail -n 1)
for m in "${members[@]}"; do
    run tally roster sign draft.json --fingerprint "$fingerprint" --mine "$m.member" --authority "$m/authority.key" --out "$m.signature" &
done
wait
run tally roster combine draft.json ./*.signature --out roster.json
[ -e roster.json ] || exit 1
mkdir -p auditor forwarder
for m in "${members[@]}" auditor forwarder; do cp roster.json "$m"; done
for m in "${members[@]}"; do
    echo "{\"roster\": \"roster.json\", \"exchange\": \"$fingerprint\", \"member\": \"$m\", \"keys\": \"keys\", \"data\": \"data\"}" >"$m/node.json"
    (cd "$m" && TALLY_JAVA_OPTS=-Xmx2g exec tally node node.json >node.log 2>&1) &
    nodes+=($!)
done
cd north-port
run tally credential issue desk "${office[@]}"
cd ../customs
run tally credential issue desk "${office[@]}"
export TALLY_PROFILE=$PWD/desk.profile
run tally keys announce "${office[@]}"
run tally keys secret "${office[@]}" --out keys/member.secret
run tally topic create customs.payments --partitions 8 --retention 4m --spread 2 --readers '*'
run tally topic create customs.secrets --encrypted --retention 4m --partitions 2
run tally topic create north-port.berths --readers north-port,customs --profile ../north-port/desk.profile
say() { echo "$1" | tally publish "${@:2}"; }
run say 'Berth 7 is free' north-port.berths --profile ../north-port/desk.profile

echo "== guests.md"
guest=(--profile ../forwarder/forwarder.profile)
run tally topic create customs.bookings --partitions 2 --retention 4m
run tally topic create customs.advices --partitions 2
run tally credential issue forwarder --guest --valid-for 1y "${office[@]}" --out forwarder.profile
run tally grant customs/forwarder --publish customs.bookings --read customs.advices "${office[@]}"
run say "Container 4711 is cleared" customs.advices
cp forwarder.profile roster.json ../forwarder
cd ../forwarder
expect 0 customs.advices tally topic list "${guest[@]}"
expect 1 '' grep -E 'payments|secrets|berths' <<<"$last"
run say "Book container 4712" customs.bookings --receipts receipts "${guest[@]}"
expect 0 4711 tally subscribe customs.advices --group desk --from-beginning --max 1 "${guest[@]}"
expect 0 VALID tally verify receipts --roster roster.json
cd ../customs

echo "== a million payments of 1 KB"
payments() { awk -v from="$1" -v n="$2" 'BEGIN {pad = sprintf("%960s", ""); for (i = from; i < from + n; i++) printf "PAY-%07d %d.00 EUR%s.\n", i, i % 40000, pad}' | tally publish customs.payments; }
run payments 0 500000
run say '=Pay 48200.00 to "Müller, A."' customs.payments --key PAY-0777 --header type=pacs.008
run payments 500000 499999
run say 'A secret' customs.secrets
published=$SECONDS

echo "== disputes.md"
expect 0 48200 tally find customs.payments --key PAY-0777 --receipts case/receipts
watched sleep 3
for _ in 1 2 3 4 5; do
    for program in "$top/uncached/tallystick/bin/tally" tally; do
        TALLY_JAVA_OPTS=-Xmx2g watched expect 0 48200 "$program" find customs.payments --key PAY-0777
    done
done
expect 0 48200 tally find customs.payments --header type=pacs.008 --contains 48200.00 --since 2d --json
run tally roster update roster.json
expect 0 VALID tally verify case/receipts --roster roster.json
run tally export customs.payments --since 90d --out case/quarter
run tally export customs.secrets --since 90d --with-keys --out case/secrets
cp -r case/receipts never-anchored
run tally anchor case
expect 1 'give a time' tally subscribe customs.advices --since 15m --only-member customs

echo "== guests.md: nothing else"
cd ../forwarder
# An exit code of 1 alone could be a timeout, so the log's reasons must be read too.
nothing_else() {
    for topic in customs.payments customs.secrets north-port.berths customs.registers customs.nothing; do
        expect 1 '' tally subscribe $topic --from-beginning --max 1 --idle 5 "${guest[@]}"
        expect 1 '' say x $topic "${guest[@]}"
    done
    expect 1 '' tally find customs.payments --key PAY-0777 "${guest[@]}"
    expect 1 '' tally export customs.payments --since 90d --out stolen "${guest[@]}"
    expect 1 '' tally receipt customs.payments --offset 0 --out stolen.receipt "${guest[@]}"
    expect 1 '' tally topic describe customs.payments "${guest[@]}"
    expect 1 '' tally subscribe customs.bookings --from-beginning --max 1 --idle 5 "${guest[@]}"
    expect 1 '' say x customs.advices "${guest[@]}"
    expect 1 '' tally proposal list "${guest[@]}"
    expect 1 '' tally topic create customs.mine "${guest[@]}"
    expect 1 '' tally anchor receipts "${guest[@]}"
}
nothing_else
run tally anchor receipts
cd ../north-port
run tally topic guests north-port.berths --allow "${office[@]}"
cd ../customs
run tally grant customs/forwarder --read north-port.berths "${office[@]}"
expect 0 forwarder tally topic guests north-port.berths
expect 0 'Berth 7' tally subscribe north-port.berths --from-beginning --max 1 "${guest[@]}"
run tally grant customs/forwarder --read north-port.berths --take-back "${office[@]}"
expect 0 advices tally grant customs "${office[@]}"

echo "== deploy.md: three changes of keys"
for i in 0 1 2; do
    cd "$top/${members[i]}"
    run tally keys node --peer-address 127.0.0.1:$((port + 20 * i)) --client-address 127.0.0.1:$((port + 20 * i + 10)) --groups 0-1 --out next
    sed -i 's/"data": "data"/&, "nextKeys": "next"/' node.json
    run tally propose node next.pub "${office[@]}"
    number=$(grep -Eio 'proposal [0-9]+' <<<"$last" | head -n 1 | grep -Eo '[0-9]+')
    for j in 1 2; do (cd "../${members[(i + j) % 4]}" && run tally proposal approve "$number" "${office[@]}"); done
    run tally roster enact "$number"
    run tally roster status --wait 60
    run tally roster update roster.json
    mv next/group-*.key keys && sed -i 's/, "nextKeys": "next"//' node.json
done

echo "== the end of the retention"
cd "$top/customs"
while tally find customs.payments --contains EUR --max 1 2>&1 | grep -q PAY-; do
    ((SECONDS - published < 480)) || break
    sleep 10
done
echo "The wait ended $((SECONDS - published)) s after the last payment."
expect 1 '' tally find customs.payments --contains EUR --max 1
expect 1 '' tally find customs.payments --key PAY-0777
run tally topic describe customs.payments
expect 1 '' tally export customs.payments --since 90d --out too-late
run tally roster update roster.json
expect 3 'NOT CONCLUSIVE' tally verify case/receipts --roster roster.json
expect 3 'NOT CONCLUSIVE' tally verify case/quarter --roster roster.json
run tally anchor case
expect 1 '' tally anchor never-anchored
expect 3 'NOT CONCLUSIVE' tally verify never-anchored --roster roster.json
run tally anchor ../forwarder/receipts
cd ../forwarder
run tally roster update roster.json "${guest[@]}"
expect 0 VALID tally verify receipts --roster roster.json
run say "Book container 4713" customs.bookings "${guest[@]}"
nothing_else
cd ../customs
run tally credential revoke forwarder "${office[@]}"
expect 1 '' tally subscribe customs.advices --from-beginning --max 1 --idle 5 "${guest[@]}"

echo "== the auditor, with no node running"
kill "${nodes[@]}" && wait
trap - EXIT
cd ../auditor
unset TALLY_PROFILE
mv ../customs/case . && cp roster.json founding.json && cp ../customs/roster.json .
expect 0 '48200' tally verify case/receipts --roster roster.json
expect 0 WHOLE tally verify case --roster roster.json
expect 0 WHOLE tally verify case/quarter --roster roster.json --messages quarter.csv
expect 0 '^1000001 ' wc -l quarter.csv
expect 0 "'=Pay" grep '"PAY-0777"' quarter.csv
expect 0 WHOLE tally verify case/secrets --roster roster.json --messages secrets.jsonl
expect 0 'A secret' cat secrets.jsonl
run tally verify case/receipts --roster founding.json
expect 0 '"conclusive": ?true' npx tally-verify roster.json case/receipts/*
expect 0 '"kind": ?"period"' npx tally-verify roster.json case/quarter/*
expect 0 '"conclusive": ?true' npx tally-verify roster.json ../forwarder/receipts/*
expect 3 '"conclusive": ?false' npx tally-verify roster.json ../customs/never-anchored/*
cat >app.mjs <<'END'
import { readFileSync } from "node:fs";
import { readRoster, examine, contentOf } from "tallystick-verifier";
const { contents } = examine(readFileSync(process.argv[2]), readRoster(readFileSync("roster.json", "utf8")));
console.log(new TextDecoder().decode(contentOf(contents.record).value));
END
expect 0 'Müller' node app.mjs case/receipts/*
rm "$(find case/quarter -type f -size +1M | head -n 1)"
expect 1 MISSING tally verify case/quarter --roster roster.json
expect 1 '' npx tally-verify roster.json case/quarter/*
echo "It took $SECONDS s, and $(grep -c ^WRONG "$top/log") steps went wrong."
