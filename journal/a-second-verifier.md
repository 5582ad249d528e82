# A second verifier

**The problem.** An auditor who trusts no member should not have to trust our Java either. So the specification, now [formats.md](../docs/reference/formats.md), claims to be enough to write
a verifier from. The only test of such a claim is to do it.

`clients/verifier-js/` was written from parts 1 and 8, before the vectors or any Java source had been read. At its first run it gave the expected verdict
for all 124 files and 20 signatures. One caution: part 8 had just been written for this purpose, within the project, and the reader knew
the conventions of its pages. An outsider may still stumble where this reader did not.

## Where the document was silent

Nothing in it proved wrong. These were missing, and have been added.

| Missing | How it showed |
|---|---|
| A roster file may have `//` comments. | In node.md, read afterwards. The verifier had refused such files. |
| The exchange's name must be a name, and `version` must be 1. `tally` also refuses a file for fields that a verifier does not need. | In the Java, read afterwards. The verifier had accepted more. |
| Whether the record of a skipped `EpochProof` must decode, or match the change that the roster has. Neither. | A guess, which was right. |
| Whether `changes` may hold a proof that is skipped. They must lead to `epoch`. | Likewise. |
| The `vote` purpose was not in part 1's table. | Part 8 gave its body. |
| That a receipt names a partition's ID and no topic, and where the record's own format is. | In showing a receipt to a person. |

The first two were real differences between the verifiers, and no test found them: the comparison varies the files, and not the roster's text.

## Ed25519

The library's `verify` uses the cofactored equation even in its strict mode, so it accepts keys and Rs of mixed order. We use its
points instead: check that the key has prime order, compute S·B − k·A, and compare the encoding with R. That also lets a key that is used
often have a table. Signatures that have passed are remembered, since every file of an exchange repeats its roster changes. Before that,
10,000 test inputs took 26 s on a busy machine, 69% of it in Ed25519.

## What to compare them on

Damaging a valid file is the obvious way to get 100,000 inputs, and is weak. A changed byte breaks a hash or a signature, both verifiers say
"invalid", and the rule that the byte was meant to try is never the one that decides. Of 91,800 damaged vectors, 334 were valid.

So a tenth of the inputs come from a forger that holds every key. It builds receipts, exports and evidence with roster changes, charters and anchors,
bends a field or two *before* hashing and signing, and chooses among the places by name, so that a rule met once a file gets as many tries as one
met for every vote. 6,927 of its 10,800 files were valid, and those compare every field of the verdict.

To measure the difference, each of the verifier's 75 checks on a file was switched off in turn, to see whether some input then became valid.

| Inputs | Checks whose loss they reveal |
|---|---|
| The 124 vectors | 32 |
| 91,800 damaged vectors | 37 |
| 10,800 forged files | 57 |
| All three | 60 |

Of the other 15, eight are limits on size, six are backed by a later step that fails on the same inputs, and one, that no epoch is
left out, takes two flaws that agree. Files at five of those limits,
and one past each, were then added. The limits of 32 MiB and on an enactment's size are still not compared.

The verifiers have not disagreed on any of these inputs, of which 5,400 more are crafted signatures.
