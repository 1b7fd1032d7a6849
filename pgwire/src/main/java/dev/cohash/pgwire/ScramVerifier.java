package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.ongres.saslprep.SASLprep;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a server stores to check a password by SCRAM-SHA-256 (RFC 5802 and RFC 7677). */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final int ITERATION_COUNT = 4096;
  static final int SALT_BYTES = 16;

  public static final String TEXT_PREFIX = "SCRAM-SHA-256$";

  /** The iteration count is bounded, because checking a plain-text password repeats the work. */
  private static final Pattern TEXT_FORM =
      Pattern.compile(
          Pattern.quote(TEXT_PREFIX)
              + "([1-9]\\d{3,4}):((?:[A-Za-z0-9+/]{4}){2,}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

  /** Reads PostgreSQL's form, {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}. */
  public static ScramVerifier parseText(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the SCRAM verifier is malformed, or its iteration count is outside 1000 to 99999");
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        decoder.decode(matcher.group(2)),
        decoder.decode(matcher.group(3)),
        decoder.decode(matcher.group(4)));
  }

  public String formatText() {
    Base64.Encoder encoder = Base64.getEncoder();
    return TEXT_PREFIX
        + iterationCount
        + ":"
        + encoder.encodeToString(salt)
        + "$"
        + encoder.encodeToString(storedKey)
        + ":"
        + encoder.encodeToString(serverKey);
  }

  public static ScramVerifier fromPassword(String password) {
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    return deriveVerifier(password, salt, ITERATION_COUNT);
  }

  /** Checks a password that the client sent as plain text. */
  public boolean matchesPassword(String password) {
    return MessageDigest.isEqual(
        storedKey, deriveVerifier(password, salt, iterationCount).storedKey);
  }

  static byte[] computeHmac(byte[] key, String message) {
    return Hashing.hmacSha256(key).hashString(message, UTF_8).asBytes();
  }

  /**
   * As in PostgreSQL and its clients, a password that SASLprep refuses or empties is used as it is.
   */
  private static String preparePassword(String password) {
    try {
      String prepared = new SASLprep().prepareStored(password);
      return prepared.isEmpty() ? password : prepared;
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return password;
    }
  }

  private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    char[] normalized = preparePassword(password).toCharArray();
    try {
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(normalized, salt, iterationCount, 256))
              .getEncoded();
      byte[] storedKey =
          Hashing.sha256().hashBytes(computeHmac(saltedPassword, "Client Key")).asBytes();
      return new ScramVerifier(
          iterationCount, salt, storedKey, computeHmac(saltedPassword, "Server Key"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", e);
    }
  }
}
