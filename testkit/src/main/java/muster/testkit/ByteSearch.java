package muster.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Looks through a folder as a thief with grep would. */
public final class ByteSearch {
  private ByteSearch() {}

  public static List<Path> filesWith(String ascii, Path folder) throws IOException {
    return filesWithAnyOf(List.of(ascii.getBytes(ISO_8859_1)), folder);
  }

  /** As {@link #filesWithAnyOf}, and also for the first 8 bytes of each secret's common hashes. */
  public static List<Path> filesWithTraceOf(List<byte[]> secrets, Path folder) throws IOException {
    List<byte[]> traces = new ArrayList<>(secrets);
    for (String algorithm : List.of("SHA-256", "SHA-1", "MD5")) {
      for (byte[] secret : secrets) {
        try {
          traces.add(Arrays.copyOf(MessageDigest.getInstance(algorithm).digest(secret), 8));
        } catch (NoSuchAlgorithmException e) {
          throw new IllegalStateException(e);
        }
      }
    }
    return filesWithAnyOf(traces, folder);
  }

  /** Those that have any of these: raw, in hexadecimal, or at the start of some base64. */
  public static List<Path> filesWithAnyOf(List<byte[]> sought, Path folder) throws IOException {
    List<String> forms = sought.stream().flatMap(ByteSearch::formsOf).toList();
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (forms.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
          found.add(file);
        }
      }
    }
    return found;
  }

  private static Stream<String> formsOf(byte[] bytes) {
    return Stream.of(
        new String(bytes, ISO_8859_1),
        HexFormat.of().formatHex(bytes),
        Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, bytes.length / 3 * 3)));
  }
}
