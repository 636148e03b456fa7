package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster of its own, in which no hub runs yet. */
abstract class OnAFreshCluster {
  @TempDir Path root;
  AdministeredCluster site;

  @BeforeEach
  final void installCluster() throws IOException {
    site = new AdministeredCluster(root);
  }

  @AfterEach
  final void stopCluster() {
    site.close();
  }
}
