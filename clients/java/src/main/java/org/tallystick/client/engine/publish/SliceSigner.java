package org.tallystick.client.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;

/** Signs a client's slices, once for each request, and tags each of them for the nodes of its group. */
public final class SliceSigner {
    private final Identity identity;
    private final TrustedRoster trusted;
    private final Map<Integer, List<TagKey>> tagKeysByGroup = new TreeMap<>();
    private int keysEpoch;

    public SliceSigner(Identity identity, TrustedRoster trusted) {
        this.identity = identity;
        this.trusted = trusted;
    }

    AppId app() {
        return identity.credential().app();
    }

    /** Deriving a group's keys takes as long as dozens of publishes, so call this before the first message if you can. */
    public List<TagKey> tagKeys(int group) {
        if (keysEpoch != trusted.roster().epoch()) {
            keysEpoch = trusted.roster().epoch();
            tagKeysByGroup.clear();
        }
        return tagKeysByGroup.computeIfAbsent(
                group,
                ignored -> trusted.roster().group(group).nodes().stream()
                        // A node with a useless key gets a useless tag, and checks the signature instead.
                        .map(node -> agree(node.keys().agreement())
                                .or(() -> agree(identity.keys().agreement().publicKey()))
                                .orElseThrow())
                        .toList());
    }

    private Optional<TagKey> agree(AgreementKey other) {
        return identity.keys().agreement().agree(other, trusted.roster().exchange(), app());
    }

    /** @param nonce is signed too, as the root of a further header that has no records and is never sent */
    List<Submission> sign(
            List<InFlightSlice<PendingMessage>> unsigned, int group, int recovery, @Nullable Digest nonce) {
        List<TagKey> tagKeys = tagKeys(group);
        var headers = new ArrayList<SliceHeader>(unsigned.size());
        unsigned.forEach(slice -> headers.add(slice.header));
        if (nonce != null) {
            headers.add(new SliceHeader(headers.get(0).publisher(), 0, 0, 0, 0, nonce));
        }
        List<Authorship> shares = Authorship.sign(
                trusted.roster().exchange(),
                identity.credential(),
                identity.keys().signing(),
                headers,
                recovery);
        var signed = new ArrayList<Submission>(unsigned.size());
        for (int i = 0; i < unsigned.size(); i++) {
            unsigned.get(i).onSigned(shares.get(i).signature());
            var slice = new Slice(headers.get(i), shares.get(i), unsigned.get(i).records);
            signed.add(new Submission(slice, Authenticator.of(tagKeys, slice)));
        }
        return signed;
    }
}
