package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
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

  @Test
  void aProvisionalAnswerTakesOffARowWhoseReportItHasSeenWithdrawn() throws Exception {
    String report =
        "{'kind':'road','key':'%s','op':'set','value':'%s','time':'2020-01-05T08:00:00Z'%s}"
            .replace('\'', '"');
    site.start("h0", "h1", "h2");
    site.append("u0", "60s", report.formatted("R12", "open", "")).exitedWith(0);
    String slip =
        muster("query", site.dir("h0"), "--kind=road", "--fresh=60s", "--json")
            .json()
            .findPath("record_id")
            .asText();
    String earlier = listAfter(ChoiceList.EMPTY);
    assertThat(earlier).contains("R12: open");
    site.append("u0", "60s", report.formatted("R13", "open", ",\"supersedes\":[\"" + slip + "\"]"))
        .exitedWith(0);
    site.total("h0");
    site.stop("h0", "h1", "h2");

    site.start("h0");

    assertThat(eventually(() -> listAfter(earlier), list -> list.contains("R13")))
        .contains("provisional")
        .doesNotContain("R12");
  }

  @Test
  void aProvisionalAnswerThatHasOneSideOfAContestLeavesItOnTheList() throws Exception {
    String earlier =
        ChoiceList.EMPTY
            + "R12,R12: closed / open (contested),closed / open,2020-01-05T08:00:00.000Z,true,complete,,\r\n";
    site.start("h0");
    site.append(
            "u0",
            "0s",
            "{\"kind\":\"road\",\"key\":\"R12\",\"op\":\"set\",\"value\":\"open\",\"time\":\"2020-01-05T08:00:00Z\"}")
        .exitedWith(3);
    try (Unit _ = Unit.open(site.dir("u0"))) {
      eventually(() -> listAfter(ChoiceList.EMPTY), list -> list.contains("R12: open"));
    }

    assertThat(listAfter(earlier)).isEqualTo(earlier);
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
