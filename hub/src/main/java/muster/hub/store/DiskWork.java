package muster.hub.store;

import java.io.IOException;

/** Something to do on the disk, which may be tried again if it fails. */
interface DiskWork {
  void run() throws IOException;
}
