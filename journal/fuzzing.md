# Fuzzing past hashes and signatures

## The problem

Jazzer does well on decoders, but random bytes never pass a signature, so they never reach a replica or a client. The
three `lying-*` targets therefore read their input as edits to the real messages of a simulated exchange, and sign the
result with the liar's key. Under Jazzer's instrumentation one such run took about a second, so ten seconds did not get
past the seeds.

## What was changed

- **No guidance for those three** (`FUZZ_BLIND=1`): 21 to 47 runs a second instead of about 1.
- **Edits to parts, not only bytes.** A byte edit cannot lengthen a list. `Mutator` takes a message apart by reflection,
  and can also swap in any value of the same type that it has seen, which puts real proofs in the wrong places.
- **A second plot with trimming**, and a target for checkpoints, sequence proofs and log starts.

## Does it fire?

Bugs planted by hand, one at a time, with 60 s for each.

| Planted | Target | First try | After the changes below |
|---|---|---|---|
| A flag may be any byte | peer-messages | found | |
| A signer's number is not checked | client-messages | found | |
| A certificate need not name its batch | client-messages, lying-server | found by both | |
| A message for an unknown partition is not dropped | lying-peer | found in 157 runs | |
| History from peers is not verified | lying-peer | missed in 1,206 runs | found in 190 |
| A query for an unknown partition is not refused | lying-client | missed in 1,598 runs | found in 914 |
| Stored checksums are not compared | journal | missed in 101,693 runs | found |

The first miss was a hole in the story: an honest peer always answered the returning member first. Now only the liar can,
for three seconds. The rogue client gained the checkpoint and fetch requests. The journal target was not changed, though the story that fills
its folder was, so that one is near the limit of what 60 s finds.

## Runs

On a heavily loaded machine, one core for each. None found a bug in the product.

| Target | b5f35a7, before checkpoints, 300 s | 6587bfe, 240 s |
|---|---|---|
| lying-peer; lying-server; lying-client | 10,130; 9,467; 14,153 | 5,889; 6,112; 8,332 |
| peer-messages | 21.8 million | 15.4 million |
| client-messages | 11.4 million | a false alarm, below; then 11.5 million in 150 s on a later commit |
| checkpoints | | 9.4 million |
| journal; index | 491,437; 139,608 | 123,628; 56,717 |
| records; certificates | 31.2 million; 29.0 million | |
| framing; config-files | 2.8 million; 534,173 | |

The false alarm was "a forged slice passed", on an input kept from the earlier commit's corpus. Every story has the same
keys, so that slice had a real signature from an earlier story, and the present one did not know it. The check is
unchanged; a corpus now belongs to the story that made it.

## What it does not reach

The lying targets have four members and one liar, who edits real messages and has no plan. In the same hours the
simulator's liars and a reading of the code found stalls and ways to exhaust memory that the fuzzer did not.
