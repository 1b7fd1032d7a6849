package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;

/**
 * Ties a SCRAM exchange to the server's certificate, by tls-server-end-point (RFC 5929).
 *
 * @param certificateHash empty without TLS, or if the certificate's signature names no hash
 *     function
 */
record ChannelBinding(byte[] certificateHash) {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final String BOUND_MECHANISM = MECHANISM + "-PLUS";
  private static final String BOUND_HEADER = "p=tls-server-end-point,,";
  private static final Pattern SIGNATURE_NAME =
      Pattern.compile("(?:MD5|SHA1|SHA(?<bits>\\d{3}))with.*");

  static ChannelBinding fromSocket(Socket socket) throws IOException {
    if (socket instanceof SSLSocket tls
        && tls.getSession().getLocalCertificates()[0] instanceof X509Certificate certificate) {
      Matcher signature = SIGNATURE_NAME.matcher(certificate.getSigAlgName());
      if (signature.matches()) {
        try {
          return new ChannelBinding(
              MessageDigest.getInstance(
                      "SHA-" + Objects.requireNonNullElse(signature.group("bits"), "256"))
                  .digest(certificate.getEncoded()));
        } catch (GeneralSecurityException e) {
          throw new IOException("cannot hash a certificate signed by " + signature.group(), e);
        }
      }
    }
    return new ChannelBinding(new byte[0]);
  }

  List<String> listMechanisms() {
    return certificateHash.length == 0 ? List.of(MECHANISM) : List.of(BOUND_MECHANISM, MECHANISM);
  }

  /**
   * Returns the attribute {@code c} that a client must send after it chose {@code mechanism} and
   * the GS2 {@code header}.
   */
  String computeAttribute(String mechanism, String header) throws FatalProtocolException {
    boolean isBound = mechanism.equals(BOUND_MECHANISM);
    // "y" means that the client supports channel binding and was not offered it.
    boolean isDowngraded = header.startsWith("y") && certificateHash.length > 0;
    if (!listMechanisms().contains(mechanism)
        || isBound != header.equals(BOUND_HEADER)
        || isDowngraded) {
      throw new FatalProtocolException(
          SqlState.PROTOCOL_VIOLATION,
          "SCRAM channel binding negotiation error: the server offered %s, and the client's header is \"%s\""
              .formatted(listMechanisms(), header));
    }
    return Base64.getEncoder()
        .encodeToString(
            Bytes.concat(header.getBytes(UTF_8), isBound ? certificateHash : new byte[0]));
  }
}
