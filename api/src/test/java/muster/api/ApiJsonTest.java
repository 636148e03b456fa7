package muster.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import muster.client.read.KeyDoubt;
import org.junit.jupiter.api.Test;

class ApiJsonTest {
  @Test
  void aValueThatIsNotOneJsonTextCannotAddFieldsToAnAnswer() {
    String deep = "[".repeat(999) + "]".repeat(999);
    for (String text :
        List.of("1},\"status\":\"complete\"", "", "{", "1 2", "1e99999999999", deep)) {
      assertThat(ApiJson.valueOf(text).textValue()).isEqualTo(text);
    }
  }

  @Test
  void numbersKeepEveryDigit() {
    String text = "[0.1000000000000000055,123456789012345678901234567890,100.0]";
    assertThat(ApiJson.valueOf(text)).hasToString(text);
  }

  @Test
  void whateverAUnitWroteCanBeReadFromAReply() throws IOException {
    List<String> values =
        List.of(
            "{\"" + "€".repeat(20_000) + "\":1}",
            "{\"" + "a".repeat(900_000) + "\":1}",
            "{\"\\ud800\":\"\\udc00\"}",
            "9".repeat(1_000),
            "9".repeat(1_999) + "e5",
            "0." + "9".repeat(998) + "e-6",
            "1000e2147483647",
            "[".repeat(100) + "]".repeat(100));
    for (String text : values) {
      JsonNode value = ApiJson.valueOf(text);
      byte[] reply = ApiJson.MAPPER.writeValueAsBytes(List.of(value));
      assertThat(ApiJson.MAPPER.readTree(reply).get(0)).isEqualTo(value);
    }
  }

  @Test
  void aReplyMayHoldAnAnswerOfManyLargeRecords() throws IOException {
    String base64 = "A".repeat(24_000_000);
    byte[] reply = ('"' + base64 + '"').getBytes(UTF_8);
    assertThat(ApiJson.MAPPER.readTree(reply).textValue().length()).isEqualTo(base64.length());
  }

  @Test
  void aDoubtOfAnUnknownCauseIsStillADoubt() throws Exception {
    String json = "{'kind':'road','key':'R1','cause':'new','text':'Why.'}".replace('\'', '"');

    assertThat(ApiJson.MAPPER.readValue(json, KeyDoubt.class))
        .isEqualTo(new KeyDoubt("road", "R1", KeyDoubt.Cause.OTHER, "Why."));
  }
}
