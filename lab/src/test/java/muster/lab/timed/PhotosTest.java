package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import muster.lab.report.RunReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Attachments beside records, on the real transport in virtual time. */
class PhotosTest {
  @TempDir Path out;

  @Test
  void aClosureBehindTenPhotosIsSavedInTwoSecondsOnAThinLink() throws IOException {
    ObjectNode scenario =
        Plays.scenario("peak").put("units", 1).put("duration_s", 40).put("settle_s", 400);
    scenario.putArray("rate").addArray().add(0).add(3);
    scenario.putArray("reads");
    scenario.putArray("events");
    ArrayNode kinds = scenario.putArray("kinds");
    ObjectNode road =
        kinds.addObject().put("name", "road").put("op", "set").put("share", 0.85).put("keys", 9);
    road.putArray("bytes").add(200).add(200);
    kinds
        .addObject()
        .<ObjectNode>setAll(road)
        .put("name", "damage")
        .put("share", 0.15)
        .putArray("attach")
        .add(300_000)
        .add(300_000);
    scenario.withObject("/links/1").put("up_mbit", 0.256).put("down_mbit", 0.256);

    RunReport report = Plays.play(scenario, Hardware.MEASURED, 1, out);

    assertThat(report.violations()).isEmpty();
    assertThat(report.checked().attachmentSavedMs().count()).isGreaterThan(13);
    assertThat(report.ackMs().max()).isLessThan(2_000);
  }
}
