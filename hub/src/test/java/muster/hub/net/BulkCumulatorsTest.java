package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import muster.protocol.wire.Wire;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkCumulatorsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 100, 16_384})
  void theLargestFrameIsHeldInFewPartsHoweverItComes(int recordBytes) {
    byte[] frame = new byte[Wire.MAX_FRAME_BYTES];
    new SplittableRandom(1).nextBytes(frame);

    ByteBuf held = Unpooled.EMPTY_BUFFER;
    for (int at = 0; at < frame.length; at += recordBytes) {
      ByteBuf read = Unpooled.wrappedBuffer(frame, at, Math.min(recordBytes, frame.length - at));
      held = BulkCumulators.forFrames(ByteBufAllocator.DEFAULT, held, read);
    }

    assertThat(((CompositeByteBuf) held).numComponents()).isLessThan(2 * BulkCumulators.MAX_PARTS);
    assertThat(ByteBufUtil.getBytes(held)).isEqualTo(frame);
    assertThat(held.release()).isTrue();
  }
}
