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
 */
record UnitAccess(String url, String token, @Nullable String via, int version) {
  static final int VERSION = 1;
  static final String FILE_NAME = ApiAccess.FILE_NAME;

  static UnitAccess read(Path folder) throws IOException {
    return ApiJson.MAPPER.readValue(
        Files.readAllBytes(folder.resolve(FILE_NAME)), UnitAccess.class);
  }

  @Override
  public String toString() {
    return url;
  }
}
