package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a server stores to check a password by SCRAM-SHA-256 (RFC 5802 and RFC 7677). */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final int ITERATION_COUNT = 4096;
  static final int SALT_BYTES = 16;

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

  private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    char[] normalized = Normalizer.normalize(password, Normalizer.Form.NFKC).toCharArray();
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
