package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetAddress;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/**
 * An HTTP request that has arrived in full.
 *
 * @param receiptNanos the {@link System#nanoTime} of its arrival, at which a deadline starts
 * @param refusal why the body was not accepted, if it was not
 * @param connectionCloser any thread may run it
 * @param disconnection completes if the connection closes before the response is sent
 * @param completion completes once the response has been sent, or cannot be
 */
record Request(
    HttpRequest head,
    byte[] body,
    long receiptNanos,
    @Nullable SqlException refusal,
    InetAddress address,
    Runnable connectionCloser,
    CompletableFuture<@Nullable Void> disconnection,
    CompletableFuture<@Nullable Void> completion) {
  /** Returns the value of a header, or the empty string. */
  String getHeader(String name) {
    return head.headers().get(name, "");
  }

  void checkJsonContentType() {
    String contentType = getHeader("Content-Type");
    if (!contentType.toLowerCase(Locale.ROOT).matches("application/json\\s*(;.*)?")) {
      throw new HttpException(
          415, "the Content-Type is \"%s\", not application/json".formatted(contentType));
    }
  }

  <T> T readJson(Class<T> type) {
    checkJsonContentType();
    try {
      T value = Response.MAPPER.readValue(body, type);
      if (value == null) {
        throw new HttpException(400, "the request body is null, not an object");
      }
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw new HttpException(
          400,
          "unknown field \"%s\"; the fields are %s"
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (JacksonException e) {
      throw new HttpException(400, "invalid request body: " + e.getOriginalMessage());
    }
  }
}
