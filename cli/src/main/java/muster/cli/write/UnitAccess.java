package muster.cli.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.api.ApiJson;
import muster.client.read.ApiAccess;
import org.jspecify.annotations.Nullable;

/**
 * The content of a running unit's {@code api.json}.
 *
 * @param via the only hub that it uses, if it was given one
 * @param version that of the routes which commands use, or 0 for a unit of 0.1 or 0.2
 * @param revision rises when those routes do or tell more, but still serve earlier commands. It is
 *     0 up to release 0.4.0, whose units say nothing of denied records.
 */
public record UnitAccess(
    String url, String token, @Nullable String via, int version, int revision) {
  private static final int VERSION = 1;
  private static final int REVISION = 1;
  public static final String FILE_NAME = ApiAccess.FILE_NAME;

  /** Of a unit of this release. */
  public UnitAccess(String url, String token, @Nullable String via) {
    this(url, token, via, VERSION, REVISION);
  }

  static UnitAccess read(Path folder) throws IOException {
    return ApiJson.MAPPER.readValue(
        Files.readAllBytes(folder.resolve(FILE_NAME)), UnitAccess.class);
  }

  /** Whether the unit does all that this release's commands rely on. */
  boolean servesThisRelease() {
    return version == VERSION && revision >= REVISION;
  }

  @Override
  public String toString() {
    return url;
  }
}
