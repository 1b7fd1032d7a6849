package dev.cohash.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** The parts of an HTTP request that handlers read. */
record Request(HttpExchange exchange) {
  static final int MAX_BODY_BYTES = 1 << 20;

  /** Returns the value of a header, or the empty string. */
  String getHeader(String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  <T> T readJson(Class<T> type) throws IOException {
    String contentType = getHeader("Content-Type");
    if (!contentType.toLowerCase(Locale.ROOT).matches("application/json\\s*(;.*)?")) {
      throw new HttpException(
          415, "the Content-Type is \"%s\", not application/json".formatted(contentType));
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new HttpException(413, "the request body exceeds %d bytes".formatted(MAX_BODY_BYTES));
    }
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
