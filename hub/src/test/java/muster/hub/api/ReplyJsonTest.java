package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Map;
import java.util.Random;
import muster.api.ApiJson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyJsonTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1535, 1536, 1537, 3072, 100_001})
  void bytesAreWrittenJustAsJacksonWouldWriteThem(int length) throws Exception {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    Object value = List.of(bytes, Map.of("proof", bytes), bytes, "end");

    ByteBuf written = ReplyJson.of(value);

    assertThat(ByteBufUtil.getBytes(written)).isEqualTo(ApiJson.MAPPER.writeValueAsBytes(value));
    assertThat(written.release()).isTrue();
  }
}
