package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.Test;

class PouchAfterALossTest extends OnAFreshCluster {
  @Test
  void aPouchGivesBackWhatAForcedChangeLostAndOnlyOnce() throws IOException {
    site.start("h0", "h1", "h2").add("u0", "60s", 1).exitedWith(0);
    site.total("h2");
    Path seen = root.resolve("seen");
    muster("export", site.dir("h2"), "-o", seen).exitedWith(0);
    site.add("u0", "60s", 20).exitedWith(0);
    site.stop("h0", "h1", "h2");
    List<String> hubs = List.of("h3", "h4", "h5");
    site.sign("add", site.csv(hubs), "--retire=h0,h1,h2", "--force", "--seen", seen).exitedWith(0);
    for (String hub : hubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
      site.start(hub);
    }
    muster("ingest", site.dir("h3"), seen).exitedWith(0);
    assertThat(site.total("h3")).isOne();

    assertThat(trip().exitedWith(3).err()).contains("may have lost its records from seq 1");
    trip().exitedWith(0);

    assertThat(site.total("h4")).isEqualTo(21);
    assertThat(muster("pouch", "put", site.dir("u0"), root.resolve("stick")).out())
        .contains("put 0 records");
  }

  private Ran trip() {
    Path stick = root.resolve("stick");
    muster("pouch", "put", site.dir("u0"), stick).exitedWith(0);
    muster("pouch", "deliver", stick, "--hub", site.dir("h3")).exitedWith(0);
    return muster("pouch", "take", site.dir("u0"), stick);
  }
}
