package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.security.spec.PSSParameterSpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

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
  private static final String PSS_SIGNATURE = "RSASSA-PSS";
  private static final Pattern WEAK_HASH_NAME = Pattern.compile("MD5|SHA-?1");

  static ChannelBinding fromSocket(Socket socket) throws IOException {
    if (socket instanceof SSLSocket tls
        && tls.getSession().getLocalCertificates()[0] instanceof X509Certificate certificate) {
      try {
        String hashName = findHashName(certificate);
        // libpq cannot bind by SHA-512/256, and would fail if that were offered.
        if (hashName != null && !hashName.contains("/")) {
          return new ChannelBinding(
              MessageDigest.getInstance(
                      WEAK_HASH_NAME.matcher(hashName).matches() ? "SHA-256" : hashName)
                  .digest(certificate.getEncoded()));
        }
      } catch (GeneralSecurityException e) {
        throw new IOException(
            "cannot hash a certificate signed by " + certificate.getSigAlgName(), e);
      }
    }
    return new ChannelBinding(new byte[0]);
  }

  /** Returns the hash function of the certificate's signature. Ed25519, for one, has none. */
  private static @Nullable String findHashName(X509Certificate certificate)
      throws GeneralSecurityException, IOException {
    String signatureName = certificate.getSigAlgName();
    if (signatureName.equals(PSS_SIGNATURE)) {
      AlgorithmParameters parameters = AlgorithmParameters.getInstance(PSS_SIGNATURE);
      parameters.init(certificate.getSigAlgParams());
      return parameters.getParameterSpec(PSSParameterSpec.class).getDigestAlgorithm();
    }
    int hashNameEnd = signatureName.indexOf("with");
    return hashNameEnd < 0 ? null : signatureName.substring(0, hashNameEnd);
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
