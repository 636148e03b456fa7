package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedNamesTest extends OnAFreshCluster {
  private static final String ADD = "{'kind':'aid','key':'%s','op':'add','value':100,%s}";

  @Test
  void protectedDeliveriesThatAgreeStayInDoubtIfOneIsWithdrawnInVain() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("kind", "aid", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h1", "h2").forEach(site::total);
    Path slip = Files.writeString(root.resolve("slip.txt"), "signed for");
    for (String unit : List.of("u0", "u1")) {
      site.append(unit, "60s", ADD.formatted("cash", "'name':'WB-1','attach':['" + slip + "']"))
          .exitedWith(0);
    }
    assertThat(read("--key=cash").path("doubts")).isEmpty();

    String second = read("--history").at("/results/1/record_id").asText();
    site.append("u1", "60s", ADD.formatted("rice", "'supersedes':['" + second + "']"))
        .exitedWith(0);
    assertThat(read("--key=cash").path("doubts")).hasSize(1);
  }

  private JsonNode read(String what) {
    return muster("query", site.dir("h0"), "--kind=aid", what, "--fresh=60s", "--json").json();
  }
}
