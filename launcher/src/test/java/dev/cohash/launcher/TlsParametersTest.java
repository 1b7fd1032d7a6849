package dev.cohash.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsParametersTest {
  private static final String URL = "postgresql://maria:why?@localhost:5433/cohash";

  @ParameterizedTest
  @CsvSource({
    "'', ''",
    "?sslmode=require&sslrootcert=a@b.crt, ?sslmode=verify-ca&sslrootcert=a@b.crt",
    "?sslrootcert=a.crt, ?sslrootcert=a.crt&sslmode=verify-ca",
    "?sslmode=verify-full&sslrootcert=a.crt, ?sslmode=verify-full&sslrootcert=a.crt",
    "?sslmode=disable&sslrootcert=a.crt, ?sslmode=disable&sslrootcert=a.crt",
    "?channel_binding=require, ?channelBinding=require"
  })
  void translatesParameters(String query, String expectedQuery) throws SQLException {
    assertThat(TlsParameters.translateUrl(URL + query)).isEqualTo(URL + expectedQuery);
  }

  @Test
  void prefersTheUrlToTheEnvironment() {
    Map<String, String> environment =
        Map.of("PGSSLMODE", "disable", "PGSSLROOTCERT", "a&b.crt", "PGCHANNELBINDING", "");

    assertThat(TlsParameters.addDefaults(URL + "?sslmode=require", environment))
        .isEqualTo(URL + "?sslmode=require&sslrootcert=a%26b.crt");
  }

  @Test
  void refusesACheckThatTheDriverLacks() {
    assertThatThrownBy(() -> TlsParameters.translateUrl(URL + "?sslcrl=a.crl"))
        .hasMessageContaining("sslcrl");
  }
}
