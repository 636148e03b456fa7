package muster.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PreviousReleaseTest {
  @Test
  void aNewMessageIsKeptFromItEvenInsideOneThatItWouldOnlyPassOn() {
    Message known = new PeerMessage.Resync(true);
    Message unknown = new ConfirmMessage.Unconfirmed(1, false);

    assertThat(List.of(known, routed(known))).allMatch(PreviousRelease::understands);
    assertThat(List.of(unknown, routed(unknown))).noneMatch(PreviousRelease::understands);
  }

  /** Units of 0.3 share the protocol of this release's, and end a link at what they cannot read. */
  @Test
  void unitsAreSentNothingNew() {
    assertThat(Examples.all())
        .filteredOn(HubMessage.class::isInstance)
        .isNotEmpty()
        .allMatch(PreviousRelease::understands);
    assertThat(HubMessage.Refused.Cause.values())
        .extracting(Enum::name)
        .containsExactly(
            "NOT_ENROLLED",
            "REVOKED",
            "BAD_SIGNATURE",
            "MALFORMED",
            "TOO_MANY_FORKS",
            "DISK_FULL",
            "BUSY");
  }

  private static Message routed(Message message) {
    return new PeerMessage.Routed(List.of(0, 1, 2), message);
  }
}
