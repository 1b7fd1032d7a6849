package dev.cohash.pgwire;

import com.google.common.hash.Hashing;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.BinaryFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of a SCRAM-SHA-256 exchange. Thread-safe. */
final class ScramAuthenticator {

  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>(?:[ny]|p=tls-server-end-point),,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+).*)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<binding>[^,]+),r=(?<nonce>[^,]+).*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final SecureRandom random = new SecureRandom();
  private final byte[] unknownUserKey = createRandomBytes(32);
  private final SessionFactory sessionFactory;

  ScramAuthenticator(SessionFactory sessionFactory) {
    this.sessionFactory = sessionFactory;
  }

  /** Returns if the client proves that it knows the password of {@code user}. */
  void authenticateUser(
      String user,
      InetAddress address,
      ChannelBinding binding,
      MessageReader reader,
      MessageWriter writer)
      throws IOException {
    ScramVerifier verifier =
        sessionFactory
            .findVerifier(user, Map.of())
            .orElseGet(() -> createUnknownUserVerifier(user));
    writer.writeAuthentication(SASL, String.join("\0", binding.listMechanisms()) + "\0\0");
    FrontendMessage initialResponse = readResponse(reader, writer);
    String mechanism = initialResponse.readString();
    ByteBuffer firstBytes = initialResponse.readValue();
    Matcher clientFirst =
        matchMessage(CLIENT_FIRST, firstBytes == null ? ByteBuffer.allocate(0) : firstBytes);

    String expectedBinding = binding.computeAttribute(mechanism, clientFirst.group("header"));
    Base64.Encoder base64 = Base64.getEncoder();
    String nonce = clientFirst.group("nonce") + base64.encodeToString(createRandomBytes(18));
    String serverFirst =
        "r=%s,s=%s,i=%d"
            .formatted(nonce, base64.encodeToString(verifier.salt()), verifier.iterationCount());
    writer.writeAuthentication(SASL_CONTINUE, serverFirst);
    Matcher clientFinal = matchMessage(CLIENT_FINAL, readResponse(reader, writer).readRemainder());

    String transcript =
        String.join(",", clientFirst.group("bare"), serverFirst, clientFinal.group("signed"));
    byte[] clientKey = Base64.getDecoder().decode(clientFinal.group("proof"));
    byte[] signature = ScramVerifier.computeHmac(verifier.storedKey(), transcript);
    for (int index = 0; index < clientKey.length; index++) {
      clientKey[index] ^= signature[index];
    }
    boolean isPasswordValid =
        clientFinal.group("nonce").equals(nonce)
            && clientFinal.group("binding").equals(expectedBinding)
            && MessageDigest.isEqual(
                Hashing.sha256().hashBytes(clientKey).asBytes(), verifier.storedKey());
    sessionFactory.getLoginThrottle().finishLogin(user, address, isPasswordValid);
    writer.writeAuthentication(
        SASL_FINAL,
        "v=" + base64.encodeToString(ScramVerifier.computeHmac(verifier.serverKey(), transcript)));
  }

  /** An unknown user gets a stable salt and fails at the same step, so that names do not leak. */
  private ScramVerifier createUnknownUserVerifier(String user) {
    byte[] salt =
        Arrays.copyOf(ScramVerifier.computeHmac(unknownUserKey, user), ScramVerifier.SALT_BYTES);
    return new ScramVerifier(
        ScramVerifier.ITERATION_COUNT, salt, createRandomBytes(32), createRandomBytes(32));
  }

  private static FrontendMessage readResponse(MessageReader reader, MessageWriter writer)
      throws IOException {
    writer.flush();
    FrontendMessage message = reader.readMessage(MessageReader.MAX_STARTUP_BYTES);
    if (message.getType() != 'p') {
      throw new FatalProtocolException(
          SqlState.PROTOCOL_VIOLATION,
          "expected a SASL response, got message type " + (int) message.getType());
    }
    return message;
  }

  private static Matcher matchMessage(Pattern pattern, ByteBuffer message) throws IOException {
    Matcher matcher = pattern.matcher(BinaryFormat.decodeUtf8(message));
    if (!matcher.matches()) {
      throw new FatalProtocolException(
          SqlState.PROTOCOL_VIOLATION, "malformed SCRAM-SHA-256 message");
    }
    return matcher;
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
