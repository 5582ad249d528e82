# One zstd record stopped readers whose temporary folder is noexec

**How it showed.** A rival published one zstd record, and `tally subscribe` died with `UnsatisfiedLinkError` on a hardened machine.

**Cause.** The sender chooses the compression, and zstd-jni loads native code from the temporary folder.

**Fix.** All readers unpack with aircompressor, which is written in Java. As a mere fallback it would have let two readers disagree: of 930,000 damaged frames, the two libraries judged 43,000 differently. Where both took a frame, the bytes were the same.
Publishers keep zstd-jni, because a message that is sent again after an upgrade must have the same bytes.

**Cost.** On a busy machine a record of 1 KB took 25 µs against 9, and one of 100 KB took 650 µs against 170. A decoder that is used again takes 6 µs for the first, but it keeps tables from one publisher's record for the next one's.

**Tests.** `ContentTest#readingNeedsNoNativeCode` and `#whatZstdsOwnCodePacksIsUnpacked`.
