package muster.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Looks through a folder as a thief with grep would. */
public final class ByteSearch {
  private ByteSearch() {}

  public static List<Path> filesWith(String ascii, Path folder) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(ascii)) {
          found.add(file);
        }
      }
    }
    return found;
  }
}
