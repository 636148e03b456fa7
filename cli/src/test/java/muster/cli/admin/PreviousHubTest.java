package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import muster.client.input.RecordJson;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.protocol.wire.Message;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.UnitMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A unit whose roster has the newest level, at a hub that may not have been upgraded. */
class PreviousHubTest extends OnAFreshCluster {
  @ParameterizedTest
  @CsvSource({"0.4.1, false", "0.5.0, true"})
  void aLargeRecordGoesInPartsOnlyToAHubThatCanReadThem(String version, boolean inParts)
      throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    List<Message> sent = new CopyOnWriteArrayList<>();
    Connector connector =
        (hub, address, key) ->
            new OldHubLink(version, new TlsConnector().connect(hub, address, key), sent);
    String large = "{'kind':'map','key':'m','op':'set','value':1,'blob':'%s'}".replace('\'', '"');

    try (Unit unit = Unit.open(site.dir("u0"), UnitOptions.defaults().withConnector(connector))) {
      unit.append(RecordJson.parse(large.formatted("A".repeat(800_000))));
      assertThat(unit.flush(Duration.ofSeconds(60)).saved()).isEqualTo(1);
    }

    assertThat(sent.stream().anyMatch(UnitMessage.AppendParts.class::isInstance))
        .isEqualTo(inParts);
    assertThat(sent.stream().allMatch(PreviousRelease::understands)).isEqualTo(!inParts);
  }
}
