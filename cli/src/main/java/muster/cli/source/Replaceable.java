package muster.cli.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import muster.cli.shell.CommandFailure;
import muster.client.read.ApiAccess;
import muster.io.folder.NodeFolder;
import org.jspecify.annotations.Nullable;

/** The sorts of file that {@code -o} writes. Each replaces only an earlier one of its own sort. */
public enum Replaceable {
  PROOF,
  TOKEN,
  ERASURE_REQUEST,
  QR_CODE,
  /** A change of the roster, or an export. */
  TRANSFER,
  /** It may have any content, so it replaces all but Muster's own files. */
  ATTACHMENT;

  private static final int START_BYTES = 4096;

  /** Refuses a file that would be lost. */
  public void require(@Nullable Path file) throws IOException {
    if (file != null && Files.isRegularFile(file) && Files.size(file) > 0 && !isSortOf(file)) {
      throw CommandFailure.badInput(
          file + " exists, and is some other kind of file.", "Name another file.");
    }
  }

  private boolean isSortOf(Path file) throws IOException {
    String start = startOf(file);
    return switch (this) {
      case PROOF -> start.startsWith("MUSTERPF") || start.startsWith("MUSTERSP");
      case TOKEN ->
          start.matches("(?s)\\s*\\{.*\"token\"\\s*:.*")
              && !(file.endsWith(ApiAccess.FILE_NAME) && isBesideAKey(file));
      case ERASURE_REQUEST -> start.matches("(?s)\\{\"kind\":\"[^\"]*\",\"key\":\"[^\"]*\"}\n.*");
      case QR_CODE -> start.startsWith("PNG", 1);
      case TRANSFER -> TransferFiles.isOne(file);
      case ATTACHMENT ->
          !start.toLowerCase(Locale.ROOT).startsWith("muster")
              && !isBesideAKey(file)
              && !TOKEN.isSortOf(file)
              && !TRANSFER.isSortOf(file);
    };
  }

  private static boolean isBesideAKey(Path file) throws IOException {
    return NodeFolder.hasKey(file.toRealPath().resolveSibling(""));
  }

  private static String startOf(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(START_BYTES), ISO_8859_1);
    }
  }
}
