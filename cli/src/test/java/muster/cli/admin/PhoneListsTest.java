package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import muster.client.read.HubClient;
import muster.depot.phone.ChoiceList;
import org.junit.jupiter.api.Test;

class PhoneListsTest extends OnAFreshCluster {
  @Test
  void onlyACompleteAnswerTakesARowOffTheList() throws IOException {
    String earlier =
        ChoiceList.EMPTY + "R12,R12: closed,closed,2020-01-05T08:00:00.000Z,false,complete,,\r\n";

    site.start("h0");
    assertThat(listAfter(earlier)).isEqualTo(earlier);

    site.start("h1", "h2").total("h0");
    assertThat(listAfter(earlier)).isEqualTo(ChoiceList.EMPTY);
  }

  private String listAfter(String earlier) throws IOException {
    var list = new ByteArrayOutputStream();
    ChoiceList.write(
        HubClient.open(site.dir("h0")),
        "road",
        new ByteArrayInputStream(earlier.getBytes(UTF_8)),
        list);
    return list.toString(UTF_8);
  }
}
