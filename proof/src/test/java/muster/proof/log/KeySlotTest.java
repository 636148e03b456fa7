package muster.proof.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.Test;

class KeySlotTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void wipingASlotChangesNoChecksumAroundIt() {
    for (int offset = 0; offset < 100; offset++) {
      byte[] bytes = new byte[120];
      random.nextBytes(bytes);
      ByteBuffer.wrap(bytes).put(offset, KeySlot.of(RecordKey.random(random)));
      long before = crc(bytes);
      ByteBuffer.wrap(bytes).put(offset, new byte[KeySlot.BYTES]);
      assertThat(crc(bytes)).isEqualTo(before);
    }
  }

  @Test
  void aKeyIsWrittenOnlyWhereThatIsAskedFor() {
    RecordKey key = RecordKey.random(random);
    FieldRecord record = protectedBy(key).withRecordKey(key);
    Encoder bare = new Encoder();
    record.write(bare);
    Encoder keyed = new Encoder();
    record.writeWithKey(keyed);

    assertThat(Decoder.whole(bare.toByteArray(), FieldRecord::read).recordKey()).isNull();
    assertThat(Decoder.whole(keyed.toByteArray(), FieldRecord::readWithKey).recordKey())
        .isEqualTo(key);
    assertThat(record.leafHash()).isEqualTo(protectedBy(key).leafHash());
    assertThat(record.copyOf(new RecordId(1, 0, Hash.ZERO)).recordKey()).isEqualTo(key);
  }

  @Test
  void aFalseKeyIsRefusedAsItIsRead() {
    Encoder out = new Encoder();
    protectedBy(RecordKey.random(random)).write(out);
    out.raw(KeySlot.of(RecordKey.random(random)));

    assertThatThrownBy(() -> Decoder.whole(out.toByteArray(), FieldRecord::readWithKey))
        .hasMessageContaining("not its own");
  }

  private static FieldRecord protectedBy(RecordKey key) {
    return FieldRecord.of(
        "casualty",
        "c1",
        Op.LOG,
        5,
        "",
        List.of(),
        "null".getBytes(UTF_8),
        new byte[40],
        Details.NONE.withProtection(new RecordProtection(key.hash())));
  }

  private static long crc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
