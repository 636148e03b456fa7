package muster.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.Test;

/** A log of four records, whose other branch parts from it at 1 and has five. */
class OwnBranchTest {
  private final OwnBranch branch = new OwnBranch(4, 5);

  @Test
  void whatTheOutboxKeepsIsToldByItsRoot() {
    Stream.of(own(0), own(1), own(2), own(3)).forEach(branch::noteKept);

    assertThat(Stream.of(own(0), other(1), own(1), own(3), other(4), own(5)).filter(branch::lacks))
        .containsExactly(other(1), other(4));
    assertThat(branch.mayPart(own(1), own(3))).isFalse();
  }

  @Test
  void olderRecordsMayPartOnlyFromTheForkOn() {
    branch.noteKept(own(3));

    assertThat(Stream.of(own(0), other(1), own(1), other(2)).filter(branch::lacks)).isEmpty();
    assertThat(branch.mayPart(own(1), other(2))).isTrue();
    assertThat(branch.mayPart(own(0), other(2))).isFalse();
    assertThat(branch.mayPart(own(1), own(5))).isFalse();
  }

  private static RecordId own(int position) {
    return new RecordId(1, position, Hash.of(new byte[] {0, (byte) position}));
  }

  private static RecordId other(int position) {
    return new RecordId(1, position, Hash.of(new byte[] {1, (byte) position}));
  }
}
