package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkbookEndpointTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text             | 007                 | >007</t>
          text             | =1+1                | >=1+1</t>
          text             | ' a '               | xml:space="preserve"> a </t>
          text             | a\\u0001_x0041_     | >a_x0001__x005F_x0041_</t>
          bigint           | 999999999999999     | <v>999999999999999</v>
          bigint           | 1000000000000001    | >1000000000000001</t>
          numeric(12,2)    | -12.50              | <v>-12.50</v>
          numeric          | NaN                 | >NaN</t>
          double precision | 1.5e+20             | <v>1.5E+20</v>
          boolean          | t                   | t="b"><v>1</v>
          date             | 2024-01-01          | <v>45292.0</v>
          date             | 1850-01-01          | >1850-01-01</t>
          date             | 2024-01-01 BC       | >2024-01-01 BC</t>
          timestamp        | 2024-01-01 12:00:00 | <v>45292.5</v>
          """)
  void writesACellOfTheColumnsTypeOrText(String type, String value, String expectedXml)
      throws IOException {
    String json =
        "{\"columns\": [{\"name\": \"c\", \"type\": \"%s\"}], \"rows\": [[null], [\"%s\"]]}"
            .formatted(type, value);
    Path file =
        Files.write(
            directory.resolve("a.xlsx"), WorkbookEndpoint.convertTable(json.getBytes(UTF_8)));

    try (ZipFile workbook = new ZipFile(file.toFile())) {
      assertThat(workbook.getInputStream(workbook.getEntry("xl/worksheets/sheet1.xml")))
          .asString(UTF_8)
          .contains(expectedXml);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{\"rows\": [], \"columns\": []}",
        "{\"columns\": [{}], \"rows\": []}",
        "{\"columns\": [], \"rows\": [[\"a\"]]}",
        "{\"columns\": [{\"name\": \"c\", \"type\": \"text\"}], \"rows\": [[]]}",
        "{\"columns\": [{\"name\": \"c\", \"type\": \"date\"}], \"rows\": [[\"2024-13-01\"]]}",
        "{\"columns\": [], \"rows\": [["
      })
  void refusesAMalformedTable(String json) {
    assertThatThrownBy(() -> WorkbookEndpoint.convertTable(json.getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            HttpException.class, error -> assertThat(error.getStatus()).isEqualTo(400));
  }
}
