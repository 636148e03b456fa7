package muster.client.sheet;

import java.nio.file.Path;
import muster.proof.roster.ReleaseLevel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a site of its own, with two of its units. */
abstract class OnAnImportSite {
  @TempDir Path temp;
  ImportSite site;
  SiteUnit u0;
  SiteUnit u1;

  @BeforeEach
  void enrol() {
    site = new ImportSite(temp, release());
    u0 = site.unit("u0");
    u1 = site.unit("u1");
  }

  ReleaseLevel release() {
    return ReleaseLevel.NEWEST;
  }

  static TableFile savedAt(TableFile file, long millis) {
    return new TableFile(file.content(), file.path(), millis);
  }
}
