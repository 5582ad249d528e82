package org.tallystick.node.http;

import java.nio.charset.StandardCharsets;

/** A whole answer. */
public record Response(int status, String contentType, byte[] body) {
    public static Response of(int status, String contentType, String body) {
        return new Response(status, contentType, body.getBytes(StandardCharsets.UTF_8));
    }

    public static Response text(int status, String line) {
        return of(status, "text/plain; charset=utf-8", line + "\n");
    }
}
