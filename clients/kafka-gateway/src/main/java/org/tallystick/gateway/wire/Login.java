package org.tallystick.gateway.wire;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;

/** Finds out which app a connection speaks for, by SASL/PLAIN unless the gateway has a single app. */
final class Login {
    private static final String MECHANISM = "PLAIN";

    private final @Nullable Users users;
    private final Executor checker;
    private final RequestHandler.Source sessions;
    private volatile Users.@Nullable Account account;
    private volatile @Nullable ClientProfile profile;
    private volatile boolean hasFailed;
    private boolean hasBegun;
    private boolean isBare;

    Login(LoginPolicy loginPolicy, Executor checker, RequestHandler.Source sessions) {
        this.sessions = sessions;
        this.users = loginPolicy instanceof LoginPolicy.ByPassword locked ? locked.users() : null;
        this.profile = loginPolicy instanceof LoginPolicy.Open(ClientProfile only) ? only : null;
        this.checker = checker;
    }

    /** Null until it has logged in. */
    @Nullable
    ClientProfile profile() {
        return profile;
    }

    /** Whose share its memory and its connection count against. */
    String user() {
        return account().map(Users.Account::name).orElse("The app");
    }

    /** Empty unless it has logged in with a password. Any thread may call it. */
    Optional<Users.Account> account() {
        return Optional.ofNullable(account);
    }

    /** After version 0 of the handshake, the next frame is the password, with no request around it. */
    boolean awaitsBarePassword() {
        return hasBegun && isBare;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    SaslHandshakeResponseData begin(SaslHandshakeRequest request) {
        isBare = request.version() == 0;
        hasBegun = users != null
                && profile == null
                && MECHANISM.equals(request.data().mechanism());
        hasFailed |= !hasBegun;
        return new SaslHandshakeResponseData()
                .setMechanisms(users == null ? List.of() : List.of(MECHANISM))
                .setErrorCode((hasBegun ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code());
    }

    /** It fails if the user is turned away for any other reason than a wrong name or password. */
    CompletableFuture<SaslAuthenticateResponseData> check(byte[] token) {
        Users known = users;
        if (known == null || !hasBegun || hasFailed) {
            throw new IllegalSaslStateException("it sent a password out of turn");
        }
        hasBegun = false;
        String[] parts = new String(token, StandardCharsets.UTF_8).split("\0", -1);
        boolean isWellFormed = parts.length == 3 && (parts[0].isEmpty() || parts[0].equals(parts[1]));
        return CompletableFuture.supplyAsync(
                        () -> isWellFormed ? known.accountOf(parts[1], parts[2]) : Optional.<Users.Account>empty(),
                        checker)
                .thenCompose(found -> found.map(this::admit)
                        .orElseGet(() -> CompletableFuture.completedFuture(fail(
                                "The user name or the password is wrong. Whoever runs this gateway can set them."))));
    }

    private CompletableFuture<SaslAuthenticateResponseData> admit(Users.Account found) {
        return sessions.admit(found.profile()).thenApply(_ -> {
            account = found;
            profile = found.profile();
            return new SaslAuthenticateResponseData();
        });
    }

    private SaslAuthenticateResponseData fail(String reason) {
        hasFailed = true;
        return new SaslAuthenticateResponseData()
                .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                .setErrorMessage(reason);
    }
}
