package muster.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.Finding;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.wire.UnitMessage;
import org.junit.jupiter.api.Test;

class DeviceTrialTest {
  private static final int PART_BYTES = 1 << 19;

  @Test
  void aCrowdThatStallsHalfWayHoldsBoundedBytesAndTheFirstGoOn() {
    SigningKey key = SigningKey.generate(new Random(0));
    DeviceClaim claim = DeviceClaim.sign(Hash.ZERO, 1, key, key.verifyingKey());
    List<DeviceTrial> all = Stream.generate(() -> new DeviceTrial(claim)).limit(100).toList();
    var part = new UnitMessage.Part(1, 0, Bytes.of(new byte[PART_BYTES]));
    int fitting = DeviceTrial.MAX_BYTES / PART_BYTES;

    assertThat(all.subList(0, fitting)).allMatch(one -> one.see(part, all) == null);
    assertThat(all.subList(fitting, all.size()))
        .allMatch(one -> one.see(part, all) instanceof Finding.Unknown);

    var rest = new UnitMessage.Part(1, PART_BYTES, Bytes.of(new byte[PART_BYTES]));
    assertThat(all.get(fitting - 1).see(rest, all)).isInstanceOf(Finding.Unknown.class);
    assertThat(all.getFirst().see(rest, all)).isNull();
  }
}
