package dev.cohash.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptSplitterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ';', 'it''s;'",
        "SELECT 'a\\'",
        "SELECT date'a\\'",
        "SELECT E'\\';'",
        "SELECT 1 AS \"a;\"\"b\"",
        "SELECT $$;$$, $x$ $$; $x$, $1, a$$",
        "SELECT /* ; /* ; */ ; */ 1 -- it's;\n"
      })
  void endsAStatementOnlyOutsideQuotesAndComments(String statement) {
    assertThat(ScriptSplitter.splitScript("\uFEFF" + statement + ";;\n\\d t\r\nSELECT 2; -- end"))
        .isEqualTo(
            new ScriptSplitter.Statements(List.of(statement, "\\d t", "SELECT 2"), "", false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT ';", "SELECT \";", "SELECT $a$;", "/* /* */ ;"})
  void reportsAnUnfinishedStatement(String script) {
    assertThat(ScriptSplitter.splitScript(script))
        .isEqualTo(new ScriptSplitter.Statements(List.of(), script, false));
  }

  @Test
  void splitsLongLiterals() {
    assertThat(ScriptSplitter.splitScript("SELECT E'" + "a\\n".repeat(200_000) + "';").texts())
        .hasSize(1);
  }

  @Test
  void doesNotEndAStatementAtACommand() {
    assertThat(ScriptSplitter.splitScript("DELETE FROM t\n\\d t\nWHERE a = 1;").texts())
        .containsExactly("\\d t", "DELETE FROM t\n\nWHERE a = 1");
    assertThat(ScriptSplitter.splitScript("DELETE FROM t \\q"))
        .isEqualTo(new ScriptSplitter.Statements(List.of("\\q"), "DELETE FROM t ", true));
  }

  @Test
  void endsACommentAtACarriageReturn() {
    assertThat(ScriptSplitter.splitScript("-- note\rSELECT 1;\r").texts())
        .containsExactly("SELECT 1");
  }
}
