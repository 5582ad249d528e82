package org.tallystick.client.engine.route;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * A question for one member. It is asked again if the client itself closes the link first, as when it moves or a subscriber closes,
 * because that says nothing of the member.
 */
public final class MemberQuestion {
    /** Like {@link Link.Answer}, with the link on which the question ended. */
    public interface MemberAnswer {
        void accept(Link link, @Nullable ToClient answer) throws InvalidProofException;
    }

    /** Null once it has ended or is withdrawn. */
    private Link.@Nullable Question underWay;

    private MemberQuestion() {}

    public static MemberQuestion ask(Route route, int member, LongFunction<ToNode> request, MemberAnswer then) {
        var question = new MemberQuestion();
        question.put(route, member, request, then);
        return question;
    }

    private void put(Route route, int member, LongFunction<ToNode> request, MemberAnswer then) {
        Link link = route.linkTo(member);
        underWay = link.ask(request, answer -> {
            if (answer == null && !link.hasFailed() && !route.isOffline() && underWay != null) {
                put(route, member, request, then);
            } else {
                underWay = null;
                then.accept(link, answer);
            }
        });
    }

    void withdraw() {
        if (underWay != null) {
            underWay.withdraw();
            underWay = null;
        }
    }

    boolean isKeptBack(long allowedMicros) {
        return underWay != null && underWay.isKeptBack(allowedMicros);
    }
}
