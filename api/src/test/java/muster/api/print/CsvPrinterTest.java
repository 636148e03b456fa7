package muster.api.print;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvPrinterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1",
        "+1+1",
        "-1+1",
        "@SUM(A1)",
        " =1",
        "\t=1",
        "\r=1",
        "\u00a0=1",
        "\uff1d1",
        "\"=1"
      })
  void noCellStartsAFormula(String text) {
    assertThat(CsvPrinter.asText(text)).startsWith("'");
  }

  @Test
  void otherTextIsChangedOnlyWhereItCouldBeRun() {
    assertThat(CsvPrinter.asText("a;=1;b")).isEqualTo("a;'=1;b");
    assertThat(CsvPrinter.asText("\u001b[2J")).isEqualTo("\\u001b[2J");
    assertThat(CsvPrinter.asText("a-b = c; - d@e")).isEqualTo("a-b = c; - d@e");
  }
}
