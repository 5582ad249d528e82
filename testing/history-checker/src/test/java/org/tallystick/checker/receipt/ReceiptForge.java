package org.tallystick.checker.receipt;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Holds every key of a made-up exchange, so that it can make receipts that are well signed and still wrong. */
final class ReceiptForge {
    static final byte[] VALUE = "release container 4711".getBytes(StandardCharsets.UTF_8);
    static final String APP = "customs-desk";
    static final String TOPIC = "releases";
    private static final int MEMBERS = 7;
    private static final int APP_KEY = 100;
    private static final int PARTITION = 9;

    List<Integer> signers = List.of(0, 2, 3, 5, 6);
    int phase = 2;
    byte[] leftOut = {};
    int epoch;
    int slicePartition = PARTITION;
    int authorKey = APP_KEY;
    int descendants;
    int descendantOffsetError;
    int leafHeightError;
    int descendantGroup;
    int issuerKey = 51;
    int firstPartition = PARTITION - 1;
    int hostingGroup;
    int placements = 2;
    int checkpointPartition;
    List<Integer> placementSigners = List.of(1, 2, 3, 4, 5);

    private final byte[] exchange;
    private final String name;

    ReceiptForge(String name) {
        this.name = name;
        var founding = new WireOutput().text(name).u32(MEMBERS);
        IntStream.range(0, MEMBERS)
                .forEach(member -> founding.text("m" + member).raw(publicKey(50 + member)));
        founding.u32(1);
        IntStream.range(0, MEMBERS)
                .forEach(member -> founding.raw(publicKey(member)).raw(new byte[32]));
        this.exchange = WireOutput.hash(5, founding.bytes());
    }

    Path writeRoster(Path file) throws IOException {
        var hex = HexFormat.of();
        String members =
                each(m -> "{'name': 'm%d', 'authorityKey': '%s'}".formatted(m, hex.formatHex(publicKey(50 + m))));
        String nodes = each(m ->
                "{'signingKey': '%s', 'agreementKey': '%s'}".formatted(hex.formatHex(publicKey(m)), "00".repeat(32)));
        String json = "{'name': '%s', 'exchange': '%s', 'epoch': 0, 'members': [%s], 'groups': [{'nodes': [%s]}]}"
                .formatted(name, hex.formatHex(exchange), members, nodes);
        return Files.writeString(file, json.replace('\'', '"'));
    }

    /** Every tree has two leaves and ours is the second, so this is sequence number 5 at offset 40 + 3 + 1. */
    byte[] receipt() {
        byte[] record = new WireOutput()
                .raw(HexFormat.of().parseHex("000000000001"))
                .u32(VALUE.length)
                .raw(VALUE)
                .bytes();
        byte[] appId = new WireOutput()
                .u8(1)
                .text(APP)
                .raw(publicKey(APP_KEY))
                .raw(new byte[32])
                .bytes();
        byte[] sliceHeader = new WireOutput()
                .raw(appId)
                .raw(u64(0))
                .raw(u64(0))
                .u32(slicePartition)
                .raw(u64(1))
                .raw(u64(1))
                .raw(u64(4))
                .u16(2)
                .raw(root(record))
                .bytes();
        byte[] request = WireOutput.signedFor("request", exchange)
                .u16(2)
                .raw(root(sliceHeader))
                .bytes();
        byte[] slice = new WireOutput()
                .raw(sliceHeader)
                .raw(path())
                .raw(sign(authorKey, request))
                .raw(sign(
                        issuerKey,
                        WireOutput.signedFor("credential", exchange).raw(appId).bytes()))
                .bytes();
        var out = new WireOutput().raw("tallystick-receipt-1\n".getBytes(StandardCharsets.US_ASCII));
        out.u32(0)
                .u8(0)
                .raw(placementProof())
                .u32(record.length)
                .raw(record)
                .raw(path())
                .raw(slice)
                .u32(3)
                .raw(path())
                .u32(1 + descendants);

        byte[] slicesRoot =
                root(new WireOutput().u32(3).raw(WireOutput.hash(3, slice)).bytes());
        byte[] hash = new byte[32];
        for (int i = 0; i <= descendants; i++) {
            byte[] header = new WireOutput()
                    .u16(i == 0 ? 0 : descendantGroup)
                    .u32(epoch)
                    .u32(PARTITION)
                    .raw(u64(10 + i))
                    .raw(u64(40 + i * (5 + descendantOffsetError)))
                    .u32(5)
                    .u16(2)
                    .raw(u64(1_000))
                    .raw(u64(1))
                    .raw(slicesRoot)
                    .raw(hash)
                    .bytes();
            out.raw(header);
            hash = WireOutput.hash(2, header);
        }

        return out.raw(certificate(PARTITION, 10 + descendants + leafHeightError, hash, signers))
                .bytes();
    }

    /** The topic has four partitions, of which ours is the second unless the test moves it. */
    private byte[] placementProof() {
        byte[] placement = new WireOutput()
                .text(TOPIC)
                .u32(0)
                .u32(firstPartition)
                .u32(4)
                .u32(1)
                .u16(hostingGroup)
                .bytes();
        byte[] checkpoint = new WireOutput()
                .raw(new byte[304])
                .u32(placements)
                .raw(root(placement))
                .u32(0)
                .raw(new byte[16])
                .u32(1)
                .u8(5)
                .u32(0)
                .bytes();
        byte[] header = new WireOutput()
                .u16(0)
                .u32(0)
                .u32(checkpointPartition)
                .raw(u64(2))
                .raw(u64(1))
                .u32(0)
                .u16(0)
                .raw(u64(1_000))
                .raw(u64(1))
                .raw(WireOutput.hash(8, checkpoint))
                .raw(new byte[32])
                .bytes();
        return new WireOutput()
                .raw(placement)
                .raw(u64(1))
                .raw(u64(2))
                .raw(new byte[32])
                .raw(checkpoint)
                .u32(1)
                .raw(header)
                .raw(soundCertificate(checkpointPartition, WireOutput.hash(2, header)))
                .bytes();
    }

    /** By a forge of its own, so that it has none of the flaws meant for the message's certificate. */
    private byte[] soundCertificate(int partition, byte[] hash) {
        return new ReceiptForge(name).certificate(partition, 2, hash, placementSigners);
    }

    private byte[] certificate(int partition, int height, byte[] hash, List<Integer> voters) {
        var out = new WireOutput();
        byte[] leaf = new WireOutput()
                .u32(partition)
                .raw(u64(0))
                .raw(u64(height))
                .raw(hash)
                .bytes();
        byte[] vote = new WireOutput()
                .u8(phase)
                .raw(root(new WireOutput().u16(1).raw(leaf).bytes()))
                .u16(2)
                .u8(leftOut.length)
                .raw(leftOut)
                .bytes();
        out.u8(phase).raw(leaf).raw(path()).u32(voters.size());
        for (int signer : voters) {
            byte[] envelope = WireOutput.signedFor("envelope", exchange)
                    .u32(epoch)
                    .u16(0)
                    .u8(signer)
                    .u16(2)
                    .raw(root(vote))
                    .bytes();
            out.u8(leftOut.length).raw(leftOut).u8(signer).raw(path()).raw(sign(signer, envelope));
        }
        return out.bytes();
    }

    private static String each(IntFunction<String> member) {
        return IntStream.range(0, MEMBERS).mapToObj(member).collect(Collectors.joining(", "));
    }

    private static byte[] u64(int value) {
        return new WireOutput().u32(0).u32(value).bytes();
    }

    private static byte[] path() {
        return new WireOutput().u16(1).u16(2).raw(new byte[32]).bytes();
    }

    private static byte[] root(byte[] secondLeaf) {
        return WireOutput.hash(1, new byte[32], WireOutput.hash(0, secondLeaf));
    }

    private static byte[] publicKey(int owner) {
        byte[] key = new byte[32];
        Ed25519.generatePublicKey(WireOutput.hash(owner), 0, key, 0);
        return key;
    }

    private static byte[] sign(int owner, byte[] message) {
        byte[] signature = new byte[64];
        Ed25519.sign(WireOutput.hash(owner), 0, message, 0, message.length, signature, 0);
        return signature;
    }
}
