package muster.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreviousReleaseTest {
  /** The tags that 0.5.0 reads. */
  private static final String KNOWN_TAGS =
      "1?[0-9]|2[01789]|3[02-9]|4[1239]|5[0-36]|6[24-9]|[7-9][0-9]|10[0-9]|11[0-7]";

  @Test
  void aNewMessageIsKeptFromItEvenInsideOneThatItWouldOnlyPassOn() {
    for (Message message : Examples.all()) {
      if (!(message instanceof PeerMessage.Routed)) {
        boolean known = Integer.toString(Wire.tag(message)).matches(KNOWN_TAGS);
        assertThat(List.of(message, routed(message)))
            .allMatch(each -> PreviousRelease.understands(each) == known);
      }
    }
  }

  @Test
  void onlyItAndLaterReleasesAreLinked() {
    assertThat(Arrays.asList(null, "0.2.0", "0.3.0", "0.4.0", "0.4.1", "x"))
        .allMatch(PreviousRelease::isAfter)
        .noneMatch(PreviousRelease::hasVersion);
    assertThat(List.of("0.5.0", "0.5.1", "0.10.0")).noneMatch(PreviousRelease::isAfter);
    assertThat(
            List.of("0.5", "0.5.0", "0.5.1", "0.5.2").stream().filter(PreviousRelease::hasVersion))
        .containsExactly("0.5", "0.5.0");
  }

  /**
   * Units of 0.5.0 share the protocol of this release's, and end a link at what they cannot read.
   */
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
